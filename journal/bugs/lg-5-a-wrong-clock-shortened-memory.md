# LG-5: A wrong clock made the payer forget a key before its deadline

- **Found by** a model tester.
- **Showed as** a second booking, after the clock had been two hours ahead for 12 minutes.
- **Cause.** Each rewriting of a final record compared its deadline with the wall clock anew.
- **Fix.** The time to stay is turned into running time once, from the try's start. A key goes only when that is over and the wall clock is within 62 s of its deadline. Any deadline at or before the horizon gets 404, also one that is still to come.
- **Test.** `log/tests/retention.rs`, and `a_try_that_a_wrong_clock_has_ended_is_remembered_for_all_of_its_time`.
- **Cost.** A stored message that ends late is remembered for up to its whole time again. If a clock is ahead for all of a key's retention, the horizon still comes to lie in the future, and new keys with a `deadline` before it get 404.
