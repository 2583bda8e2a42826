# GW-92: Idle connections shut out new clients

- **Found by** an independent model tester.
- **Showed as** 100 of 100 new connections closed unread, with `/health` at 200, after payments to one dead receiver had grown a client's pool to the limit.
- **Cause.** A connection that had carried a request never gave way.
- **Fix.** The longest idle gives way, and after those the longest wait for the member with most. Closing one is safe, since its client may repeat.
- **Test.** `tests/system/gateway_load/test_idle_connections_give_way_to_new_clients.py`, which fails on 0.3, and the tests in `http/seats.rs`.
