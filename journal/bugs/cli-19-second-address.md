# CLI-19: The server's second address was never tried if the first was silent

- **Found by** an independent model tester.
- **Showed as** a reset after 4 s.
- **Cause.** One timeout covered a loop that tried one address after the other.
- **Fix.** The next address is tried beside the others after 250 ms, or as soon as one fails.
- **Test.** `tests/system/tunnel/test_second_address_of_the_server_is_tried.py`.
