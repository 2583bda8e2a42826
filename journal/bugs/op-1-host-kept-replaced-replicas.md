# OP-1: A running host never learned that its replicas were replaced

- **Found by** an independent model tester.
- **Showed as** 10 of 10 payments to a banned member, after three replacements by the runbook.
- **Cause.** The replicas' addresses were taken once. A new topology changed only the routers.
- **Fix.** The host closes the connections whose address has changed, and follows the new list. After 10 s without any
  replica, its status and a gateway's or tunnel's /health say so.
- **Test.** `a_host_turns_to_the_replicas_of_its_new_topology`, and `tests/system/replicas/test_running_host_follows_replaced_replicas.py`.
