# OP-27: `dispatched_ports` that left out the replicas were accepted

- **Found by** an independent model tester.
- **Showed as** a member with no path and /health saying ok, while doctor blamed the neighbour.
- **Cause.** Nothing compared the replicas' ports with the range, outside which routers deliver to port 30041.
- **Fix.** Such a topology is refused, at a start and at a reload, with the key and the port.
- **Test.** `tests/system/health/test_replica_outside_dispatched_ports_is_named.py`.
