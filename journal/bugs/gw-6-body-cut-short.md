# GW-6: The sender got 200 for a body that the gateway cut short

- **Found by** an independent model tester.
- **Showed as** a 200 for 8 MiB of which the application got 126,800 bytes. It had answered 202 on the head and read 2 s later.
- **Cause.** The reply's head was taken for the acknowledgement. The rest of the request was left to the code that keeps
  connections, which gave up after 1 s and reset.
- **Fix.** The gate counts what it writes. A 2xx counts once that is the whole request and the kernel holds none of it
  (SIOCOUTQ). After an early 2xx the rest is written until the limit: by the gate itself if hyper has ended the connection,
  as it does when the reply says to close it. If the rest is not taken, the outcome is unknown.
- **Cost.** One ioctl a delivery. An application that answers 2xx and never reads a body larger than its socket's buffer now gives unknown.
- **Test.** `a_2xx_counts_only_once_the_application_has_the_whole_body`.
