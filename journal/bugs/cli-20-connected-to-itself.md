# CLI-20: With its server down, `tunnel serve` connected to itself

- **Found by** an independent model tester.
- **Showed as** a client that read its own request as the answer, and then an orderly end, once in about 14,000 tries while
  nothing listened on a local port in the kernel's range for outgoing connections.
- **Cause.** The kernel gave the socket the port that it called, and TCP's simultaneous open joined it to itself.
- **Fix.** A socket whose two addresses are equal counts as refused, and is reset.
- **Test.** `a_socket_that_reaches_itself_was_refused`.
- **Elsewhere.** The gateway had the same mistake (GW-22). A replica that calls a sibling could meet it too, but its TLS
  handshake then fails.
