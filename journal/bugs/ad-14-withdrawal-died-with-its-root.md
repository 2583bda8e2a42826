# AD-14: A withdrawn BIC was paid again once that root had gone

- **Found by** a model tester.
- **Showed as** a member on an empty disk paying the former owner.
- **Cause.** It refused the withdrawal, and kept an older gift. No alarm asked for a new signature.
- **Fix.** A replica takes no word from a peer whose later entry it has refused, and the alarm covers withdrawals.
- **Test.** `tests/system/names/test_withdrawal_outlasts_its_root.py`.
