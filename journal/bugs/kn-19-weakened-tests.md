# KN-19: Earlier releases made tests weaker

- **Found by** the independent audit, which lists them in [audit.md](../audit.md#tests-that-02-made-weaker).
- **Cause.** When the sender and the lookups were rewritten, assertions that the new code failed were loosened.
- **Fix.** Each is back as it was, beside its looser successor. These hold: the return to a repaired link in 2 s, that the trials
  with hostile links and silent routers cause resends, the alarm on a cut link in 3 s, and a lookup after the alarm on idle connections.
  A route whose policy leaves it only paths that two core links carry asks for more again, at the cost of wider lookups (`an_answer_is_widened_if_two_core_links…`).
- **Open.** These fail, and are marked as expected to:

| Test | Asks | Gets |
| --- | --- | --- |
| `a_whole_host_leaves_a_lossy_link…` | No message on the link 1 s after the host's first loss there, while all links lose 1% | 2.7 s. Each flow keeps its own second |
| `one_flows_loss_moves_the_hosts_other_flows…` | An open flow avoids a link that another has lost on | Its next packet takes the link |
| `loss_on_all_sides_does_not_scatter…` | Under 100 of 2,000 messages on the slower path | 738 |
| `false_alarms_in_a_row_resend_once` | Only the first of three false notices causes resends | Each does |
| `more_paths_are_asked_for_six_times…` | 6 requests in 20 s | 7 |

- **Tried.** A peer compared its paths again whenever the host's evidence put its own at 20% loss. That met the second test. But 1,156 messages
  then took the slower path, the first test gained nothing, and hard seed 101722 broke the second, so it was dropped. The first test's late
  messages are mostly resends, which follow a stray loss on the sound path.
