# STO-52: A host with many connections delayed the other hosts of its replica

- **Found by** an independent tester of the core, as a lead.
- **Showed as** first payments of 1.2 to 2 s beside a host with 400 connections that each kept one question open, and of 2 to 4.6 s beside 2,000.
  With the fix they take 0.3 s, as they do with no such host.
- **Cause.** Turns, shares and the place in the queue to a core were by connection.
- **Fix.** Addresses take turns, and the connections of each take its turns in turn. A question to a core counts each other busy connection
  of its address as one question ahead of it.
- **Test.** `a_host_gains_nothing_by_many_connections`, which fails if addresses are not told to the admission.
- **Left.** Hosts at one address cannot be told apart, and share by connection.
