# LM-3: Closing many endpoints stopped their host

- **Found by** an independent model tester.
- **Showed as** a last `close` after 11 s, or 50 s on a busy machine, with 1,500 endpoints and 15,000 sessions. Payments to an open endpoint failed meanwhile.
- **Cause.** Each goodbye went through all of the host's sessions twice: for the endpoint's own, and for senders that have successors.
- **Fix.** `receive/register.rs` keeps incoming sessions by endpoint and by member, and each sender's latest run as sessions are proved. The sweep for successors is gone,
  with its flag, its timer and its constant. So a successor now counts at once, where it took up to 250 ms.
- **The same mistake elsewhere.** Each turn looked through all sends for each closing endpoint, and each goodbye through all deliveries. Both are now counted by endpoint.
  Closing endpoints have an agenda. A full table of sessions looks only at the largest member's, to choose which give way.
- **Tests.** `an_endpoint_that_closes_costs_only_its_own_sessions` counts the entries at 50 and 500 endpoints.
  In [the tester's case](../../tests/system/messages/test_many_endpoints_close_in_time.py), which runs with `--full`, the last close went from 49.6 s to 0.3.
- **Cost.** About 60 bytes for each session, and a counter that each message raises and lowers at each end.
