# CLI-23: A reset that met a half-close reached the client as an orderly end

- **Found by** an independent model tester.
- **Showed as** part of an answer and then an orderly end, when the server reset just as the client's end arrived. The
  fix of CLI-22 caused it; no release had it.
- **Cause.** That fix asked whether the program's end had come, which is also true of a socket that was reset, and
  relied on the shutdown to fail then. Tokio's shutdown hides that failure. The error was then taken and ignored, and
  the socket read as ended in order.
- **Fix.** The shutdown is the system's own, and an error is taken only to break the connection.
- **Test.** `tests/system/tunnel/test_reset_that_meets_a_half_close_stays_a_reset.py`.
