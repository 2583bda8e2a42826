# CLI-17: An answer that came just before a reset was dropped

- **Found by** an independent model tester.
- **Showed as** 8 to 10 of 40 clients getting only the reset, when a server refused an upload.
- **Cause.** A failed write ended the reading of the same socket, and the reset overtook frames that were under way.
- **Fix.** What a failed socket still holds is sent and acknowledged before the reset, for as long as that makes
  progress each second. No end is sent then: once its error has been taken, a socket that was reset reads like one that
  ended in order.
- **Test.** `an_answer_just_before_a_reset_is_read_and_then_comes_the_reset`.
