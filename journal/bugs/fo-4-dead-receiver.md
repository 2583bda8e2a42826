# FO-4: A dead receiver kept new sessions to other peers from failing over

- **Found by** an independent model tester.
- **Showed as** 5 to 13 of 20 first messages taking over 1 s, or never coming, while the host had 200 sessions to a dead
  host.
- **Cause.** Each session widened its own hello, all from the half of the budget that a new session's cover needed too.
  With none left, a peer greeted on the hostile link for ever.
- **Fix.** A peer's sessions climb one ladder. One more path is always tried, and the first two rungs are as urgent as
  an open session's.
- **Test.** `sessions_to_a_dead_host_keep_no_new_session_from_failing_over`.
