# MSG-11: Past the handshake limit, messages ended unknown

- **Found by** an independent model tester.
- **Showed as** (a) about 400 unknown of 12,000 first messages, and "no answer" for 1,900; (b) over 1,000 unknown after
  a restart with 12,000 sessions.
- **Cause.** (a) A message left when its session opened, however little time it had, and refusals are rationed. (b) Only
  the welcome of a session's own successor could clear its messages.
- **Fix.** (a) A message that has waited does not leave with less than an RTO and 250 ms to go. One "busy" explains all
  of that peer's unanswered hellos for a second. (b) As for [MSG-15](msg-15-restart-with-many-sessions.md).
- **Cost.** A message that would just have made it is "busy". `send` stops offering a message to a busy host with a
  quarter of its timeout left, 1 s at most.
- **Test.** `a_message_that_has_waited_does_not_leave_when_no_answer_can_come_in_time`,
  `once_a_restart_is_known_nothing_is_sent_in_any_older_session`.
