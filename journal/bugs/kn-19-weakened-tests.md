# KN-19: Earlier releases made tests weaker

- **Found by** the independent audit, which lists them in [audit.md](../audit.md#tests-that-02-made-weaker).
- **Cause.** When the sender and the lookups were rewritten, assertions that the new code failed were loosened.
- **Fix.** Each is back as it was, beside its looser successor. These hold: the return to a repaired link in 2 s, that the trials
  with hostile links and silent routers cause resends, the alarm on a cut link in 3 s, and a lookup after the alarm on idle connections.
  A route whose policy leaves it only paths that two core links carry asks for more again, at the cost of wider lookups (`an_answer_is_widened_if_two_core_links…`).
  Eight losses on a link with no answer make every peer on it compare its paths (`one_flows_loss_moves…`). A notice that follows a false one
  within 2 s causes no resend, so a link that does fail then costs a timeout (`false_alarms_in_a_row…`). The second request for paths comes 250 ms later (`more_paths_are_asked_for…`).
  A link that the host's evidence convicts at 95% is barred for all its peers, so none resends over it after a stray loss elsewhere (`a_whole_host_leaves_a_lossy_link…`: 174 ms, from 2.8 s).
- **Mended since** by [the new estimate](../link-health.md). Before it, `loss_on_all_sides_does_not_scatter…` asks for under 100 of 2,000 messages on the slower path, gets 853, and is marked as expected to fail.
  Each peer there loses one message in 50, and promise 4 bars a lost message's links until 62 answers have cleared them. Its own messages can never supply those, and probes
  for it would pass the bound of the test beside it. A weaker proof would pass this test, and keep flows on links that lose 20%.
- **Tried.** A peer compared its paths again whenever the host's evidence put its own at 20% loss. But 1,156 messages
  then took the slower path, and hard seed 101722 broke, so it was dropped.
