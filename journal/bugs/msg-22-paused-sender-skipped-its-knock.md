# MSG-22: A paused sender skipped its knock

- **Found by** an independent model tester, as a lead.
- **Showed as** an unknown outcome, in the simulator, for a receiver that had gone 9 s before, while the sender was paused.
- **Cause.** The lease ran from when an answer was read, however long it had waited. The pause also passed for the path's round trip, which left no time for a knock.
- **Fix.** A lease begins a second after the answered packet left, at the latest. An answer that is read 2 s after its timer was due is not measured.
- **Cost.** On a round trip of over 2 s, a message with a `reserve` is not sent there.
- **Test.** `an_answer_that_has_waited_for_a_paused_sender_does_not_stand_in_for_a_knock`.
