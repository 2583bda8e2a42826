# WN-1: A planned move refused payments

- **Found by** a model tester, in the fix for VN-1, before any release had it.
- **Showed as** 53 and 56 of 690 payments `not_sent` over four moves, at 100 a second. 4f7809c1 refused one.
- **Cause.** The former owner heard first, and declined all that the payer sent until it heard too.
- **Fix.** A receiver's earlier word counts to its end, which is 3 s at most. It would have done so if no news had come, so the bound on a move is the same.
- **Tests.** `a_former_owner_takes_payments_only_until_its_earlier_word_ends`, and `tests/system/names/test_move_that_was_published_ahead_leaves_no_gap.py`.
- **The rest.** That test still lost 1 to 8 of 700: a try that had opened ended with the move. It now goes on at the new owner, once the former is known not to have it.
- **Why that is safe.** The objection was that a restored log would ask only the former owner. But such a log calls no try `not_sent` on a void, and sends only stored ones again. A client whose log is lost may ask the member that a reply has named.
  So a try keeps its member once it is stored, or any request has been answered from it. Until then the move is the same as a POST that came a moment later.
- **Left.** One that waits for its turn as bulk, or for the key that it follows, still ends with the move, as a stored one does.
- **Taken back.** It was not safe: a client that has had no reply cannot know of the move ([LK-2](lk-2-try-followed-its-bic.md)). So the rest is open again, and that test is expected to fail now and then.
