# HS-4: A later deadline after a move was spent on the former owner

- **Found by** a model tester.
- **Showed as** 20 of 20 stored messages `not_sent`, although each was posted again after the move.
- **Cause.** The repeat prolonged the open try, which kept its member, and so ended.
- **Fix.** The record that prolongs it also gives it the new owner. A round in doubt is first settled with the former one. See [the design](../where-a-name-leads.md).
- **Test.** `test_later_deadline_after_a_move_goes_to_the_new_owner.py` and `test_round_in_doubt_settles_before_the_new_owner_is_paid.py`, in `tests/system/names`.
- **A fault of that fix,** found by its author on reading the new `gateway resend`. A restored log's held message also changed its member, so that only the new owner would be asked, and could get what the former had booked. A held message now keeps its member. The test is `test_later_deadline_takes_no_held_message_to_the_new_owner`.
