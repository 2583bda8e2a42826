# STO-3: Lookups stuck to a core replica that had lost its siblings

- **Found by** an independent model tester.
- **Showed as** every lookup below one core failing, while two of its replicas answered in full.
- **Cause.** "Stale" means "ask another replica", but the asker only avoided the whole member, and kept the connection.
- **Fix.** The asker hangs up at a second "stale", and so dials the next replica. Not at the first, which a starved
  replica also says. Turning callers away at the lone replica would have stopped its beacons and link states too.
- **Test.** `lookups_leave_a_replica_that_has_lost_its_siblings`.
