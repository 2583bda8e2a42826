# TR-23: A lone replica held up a new session for 5 s

- **Found by** an independent model tester of the fix for [TR-8](tr-8-host-missed-a-revocation.md), which caused it.
- **Showed as** payments refused after a power cut from which one replica of three was back.
- **Cause.** That replica never ended its feed, and each of its answers renewed the host's patience.
- **Fix.** It says `unsure` at once, as in [TR-22](tr-22-cut-off-replica-ended-its-feed.md), and counts as tried.
- **Test.** `a_replica_that_is_unsure_settles_nothing_and_holds_up_nothing`, and `tests/system/replicas/test_lone_replica_holds_up_no_new_session.py`.
