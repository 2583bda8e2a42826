# STO-49: A new host took seconds to leave a replica that was cut off from its siblings

- **Found by** an independent model tester, in the fix of STO-44.
- **Showed as** a first payment that took 3.6 s with one such replica, and was not sent with two of five.
- **Cause.** The replica said "stale" only at each question's deadline, although it had long lost its majority. Meanwhile it answered for the other sets, which made the host loyal to it.
- **Fix.** One that is connected to no majority says so at once for the sets on its own shelves.
- **Left.** In the first 6 s of a partition the connections are still open, and the deadline tells.
- **Test.** `a_new_host_leaves_a_replica_that_has_long_lost_its_siblings_at_once`.
