# GW-13: A crashed instance gave unknown long after the promised second

- **Found by** an independent model tester.
- **Showed as** 504 for a POST that named two instances, 10 s after the first had been killed.
- **Cause.** The second ran from the first loss, and a quiet session sent at once.
- **Fix.** For a message with a reserve, the lease of [the knock](msg-7-goodbye-on-a-dead-path.md) is 1 s. The gateway
  gives every message one.
- **Cost.** A round trip for a POST that follows a second of quiet.
- **Test.** `a_quiet_flow_puts_nothing_in_doubt_while_no_session_can_be_opened`.
