# CLI-6: A client hung after the far end had given up

- **Found by** an independent model tester.
- **Showed as** a client that stayed open and silent after the serving end, which had no path left, had reset the
  server.
- **Cause.** Frames were acknowledged before their connection was looked up. The reset that should have answered them is
  a message, and could not leave.
- **Fix.** A frame is acknowledged only if a connection takes it. Otherwise it is declined, which returns on its own
  path and resets the connection.
- **Cost.** An end of 0.2.0 does not take a refusal for a reset, and finds out by its pings within 40 s.
- **Test.** `tests/system/tunnel/test_client_is_reset_once_the_far_end_gives_up.py`.
