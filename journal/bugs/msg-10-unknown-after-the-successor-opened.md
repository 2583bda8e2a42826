# MSG-10: Messages ended unknown although they left after the successor opened

- **Found by** an independent model tester.
- **Showed as** unknown messages, (a) while the successor opened and dropped other endpoints, (b) when its first
  welcomes were lost.
- **Cause.** (a) Dropping an endpoint forgot sessions, and a host vouches only for the time since it last forgot any.
  (b) A repeated welcome tells the time of its first sending.
- **Fix.** (a) A removed endpoint's sessions are kept. (b) That time is counted back from the session clock, and after a
  repeated hello the sender waits for a receipt to read it.
- **Not covered.** Messages that leave within one one-way delay of the opening. A run in which the way back is instant
  and the successor opened that much later looks the same to the sender, and there the predecessor may have had them.
- **Test.** `another_endpoint_that_comes_and_goes_does_not_put_messages_in_doubt`,
  `lost_welcomes_do_not_put_a_later_message_in_doubt`.
