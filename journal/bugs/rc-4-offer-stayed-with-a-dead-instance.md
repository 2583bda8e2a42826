# RC-4, RC-4b: A payment stayed with a dead instance that had been replaced

- **Found by** a model tester.
- **Showed as** `unknown` after all of its 30 s, beside a sound instance of the same ledger. If the BIC then moved, it never settled.
- **Cause.** An offer with no deputy slept until its deadline. And a try learnt instances only while its member had the BIC.
- **Fix.** An offer by name keeps looking for a deputy, and its instance is watched once there is one. A try in doubt asks whatever the bound member lists, also after a move or a restart. See [the design](../where-a-name-leads.md).
- **Test.** `test_payment_goes_on_at_a_new_instance.py` and `test_payment_settles_through_a_new_instance.py`, in `tests/system/names`.
