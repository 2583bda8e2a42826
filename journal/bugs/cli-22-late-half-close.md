# CLI-22: A late half-close reset an answer that the tunnel held whole

- **Found by** an independent model tester.
- **Showed as** 128 KB and a reset in place of 5 MB, when the client had stalled for 66 s and then closed its sending
  half. The fix of CLI-15 caused it; no release had it.
- **Cause.** By then the server's kernel had forgotten its closed socket, and answered the tunnel's end with a reset.
  Any error of a socket counted as a break.
- **Fix.** An error counts only until both ends have been said. The error's number cannot tell: after our own end, the
  kernel reports the same as for a real break.
- **Test.** `tests/system/tunnel/test_late_half_close_keeps_a_whole_answer.py`.
