# XR-1: A resent key stayed void for as long as it was old

- **Found by** a model tester, in trying the fix of XG-5, which caused it.
- **Showed as** a 503 for a new try with a later deadline, after a resent message had ended `not_sent`. No outcome was false.
- **Cause.** `adopt` guessed how far other logs' rounds had come, from the message's age, and recorded the guess as a void.
- **Fix.** A round passes only a void that it has met. A resent message begins 1 ms past its deadline, and doubles that whenever an offer finds itself void. So it ends at most twice as far as other logs really came, and 1 ms past the deadline if there was no other copy.
- **Not chosen.** A fixed bound for every log's rounds. Each voided round needs a later name, so a bound is a limit on their number, and a message that is put off for hours would stall or end. Copies on 3fbb3b06 have passed any such bound, too.
- **Cost.** An arbiter does not say how far its void reaches. A message that is resent after a DELETE for its former log is offered some 30 times in vain before it ends. Each voided round of a resent message still adds 1 ms, as the reply's `deadline` shows.
- **Tests.** `a_resent_message_that_ends_unsent_can_be_tried_again_at_once`, `a_resent_message_passes_far_rounds_but_no_delete` and `test_key_that_was_resent_can_be_tried_again.py`.
- **The seeded trials** bound a round's excess by 1 s again, in restored logs too. The one exception is a key that such a DELETE may have voided for every try, which a seed showed when the bound first had none.
