# WN-1: A planned move refused payments (a remainder is open)

- **Found by** a model tester, in the fix for VN-1, before any release had it.
- **Showed as** 53 and 56 of 690 payments `not_sent` over four moves, at 100 a second. 4f7809c1 refused one.
- **Cause.** The former owner heard first, and declined all that the payer sent until it heard too.
- **Fix.** A receiver's earlier word counts to its end, which is 3 s at most. It would have done so if no news had come, so the bound on a move is the same.
- **Tests.** `a_former_owner_takes_payments_only_until_its_earlier_word_ends`, and `tests/system/names/test_move_that_was_published_ahead_leaves_no_gap.py`.
- **Open.** That test still loses 1 to 5 of 700, and is expected to fail: a try that has opened but not left ends with the move. Letting it go on at the new owner would close the gap. But a log restored from before that would know only the former owner, whose void proves nothing.
