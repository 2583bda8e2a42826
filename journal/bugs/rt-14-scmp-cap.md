# RT-14: The cap on SCMP was not by sender

- **Found by** an independent model tester.
- **Showed as** 12,000 errors in 3.3 s for one socket, and another host getting 90 of its 300.
- **Cause.** The budget's key held the payload's first byte, so one socket was 256 senders, and nothing but the thread's
  total bounded a host.
- **Fix.** A reply needs room in the budgets of its socket, its host, its network and the thread. The first byte now
  only tells a socket's messages from its receipts among a link's recent users.
- **Test.** `no_payload_port_or_host_gets_a_sender_more_than_its_share_of_errors`.
