# CLI-15: The reset of a stalled or half-closed connection was not passed on

- **Found by** an independent model tester.
- **Showed as** connections still open 50 s after the other side had reset them.
- **Cause.** A socket's error was noticed only by reading or writing it.
- **Fix.** The connection also waits for the socket's error itself.
- **Test.** `the_reset_of_a_stalled_or_half_closed_connection_is_passed_on`.
