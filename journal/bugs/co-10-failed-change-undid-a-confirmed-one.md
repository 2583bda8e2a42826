# CO-10: A failed change of names undid a later one

- **Found by** a model tester.
- **Showed as** a confirmed move that was withdrawn again.
- **Cause.** After an entry that was dated ahead, both changes got one date.
- **Fix.** A date is claimed at a majority before it is used.
- **Test.** `tests/system/names/test_failed_change_undoes_no_confirmed_one.py`. Its filter now stops the claim, so it accepts either failure of the withdrawal; it does not reach a failure between claim and entry.
