# MSG-29: A message that a silent receiver had made too late was refused as "busy"

- **Found by** an independent model tester of [MSG-27](msg-27-a-slow-lookup-was-called-busy.md)'s fix.
- **Showed as** "too much is waiting to be sent" for a host's only message, after a wait for a restart, a pause or a link.
- **Cause.** Only a wait for paths was told from a wait behind other messages.
- **Fix.** If no other message has left for that host meanwhile, the reason is that the peer does not answer.
- **Test.** `a_message_that_a_silent_receiver_has_made_too_late_says_so`.
- **Open.** After a pause, the receiver's late answers passed for a long round trip, which [FO-42](fo-42-a-receivers-pause-passed-for-the-round-trip.md) mends. A quiet flow's message with less than an RTO and 250 ms left is still refused,
  which 0.2, with no knock, delivered. No fix was tried for that: one loss would leave such a message unknown. `a_message_leaves_if_a_paused_receiver_answers_with_many_round_trips_left` is expected to fail.
- **Changed test.** `a_message_that_has_waited_does_not_leave_when_no_answer_can_come_in_time` expected "busy" after a wait for a welcome, and now expects this reason.
  An independent reader found that weaker, since a handshake that never ends gives it too. So the outcome must now come before the deadline.
- **Since mended** by [limits](../limits.md): a wait that the receiver reports is taken off a late round trip. The tests that were expected to fail now pass.
- **Since closed** by [one limit for each queue](../limits.md), which replaced the windows. The tests that were expected to fail now pass.
