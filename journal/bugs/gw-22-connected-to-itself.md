# GW-22: With its application down, the gateway connected to itself and said "unknown"

- **Found by** an independent model tester.
- **Showed as** one 504 among some 14,000 503s, with the application's port in the range from which Linux picks.
- **Cause.** A socket that is given the very port that it calls opens a connection to itself, and the gateway read its own
  POST as a broken answer.
- **Fix.** The gateway connects as the tunnel does, with `reach`, which counts that as refused. It also tries a name's
  further addresses if the first is silent.
- **Test.** `a_socket_that_reaches_itself_was_refused`.
