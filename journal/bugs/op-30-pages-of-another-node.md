# OP-30: Doctor found no fault in a member whose only replica could not start

- **Found by** an independent model tester.
- **Showed as** "No fault found", when a router and the replica had been given one `metrics` address.
- **Cause.** Doctor took whatever answered at that address for the replica.
- **Fix.** /status has `node_address`, and doctor takes a page only for the node that it names.
- **Test.** `tests/system/health/test_doctor_does_not_take_a_router_for_a_replica.py`.
