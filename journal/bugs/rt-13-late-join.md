# RT-13: A link joined up to 1.4 s after its address became free

- **Found by** an independent model tester.
- **Showed as** twelve links that were up after 120 to 1,390 ms, where 500 are promised.
- **Cause.** The address was tried every 500 ms, and the handshake then waited for the next regular keepalive.
- **Fix.** It is tried every 100 ms, and a keepalive leaves at once.
- **Test.** `tests/system/router/test_link_joins_once_its_address_is_free.py`: 13 to 96 ms.
