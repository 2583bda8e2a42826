# CN-1, CN-2: two hosts of one member, one behind NAT, stayed on a dead router

- **Found by** a model tester. If both paid each other, one flow stalled for the whole outage (CN-1, 3 of 3). A host 60 ms from its routers kept returning to the dead one, with payments of up to 5 s (CN-2, 6 of 6).
- **Cause.** Any packet from the peer counted for the chosen router, whichever had brought it. And the choice moved after a fixed 50 ms, before a far answer could come.
- **Fix.** A packet vouches only for the router that has brought it, and that router is taken. An answer by way of a router that was just left doubles the patience, up to 230 ms.
- **Figures.** The slowest payment took 0.06 to 0.07 s in the first case, and 0.24 to 0.25 s in the second, in three runs each with slow syncs.
- **Tests.** `test_hosts_that_pay_each_other_leave_a_dead_router.py` and `test_distant_branch_leaves_a_dead_router.py`.
