# CO-5: A member that was away refused a move, and paid the former owner

- **Found by** a model tester.
- **Showed as** 10 of 10 payments to that owner.
- **Cause.** The move's root had ended, and a refused entry counted as heard.
- **Fix.** As for AD-14: no word is taken from a peer whose later entry was refused.
- **Test.** `tests/system/names/test_payer_that_was_away_heeds_a_move_by_a_replaced_root.py`.
