# MSG-15: A restart with many sessions stopped all delivery for 4 s

- **Found by** an independent model tester.
- **Showed as** no delivery for 4 s, in open sessions too, after a host with 12,000 sessions had restarted.
- **Cause.** Each session had to draw a refusal of its own. Those are rationed, and the resends of the rest passed all
  new messages.
- **Fix.** One welcome with another host key retires all sessions that are older than its hello. Younger ones are
  spared, since a welcome that was held up may be from the earlier run.
- **Test.** `once_a_restart_is_known_nothing_is_sent_in_any_older_session`.
