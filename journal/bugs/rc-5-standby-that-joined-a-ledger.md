# RC-5: A standby that had joined the ledger was never asked

- **Found by** a model tester.
- **Showed as** a payment that stayed `unknown`, also for a DELETE that named the standby.
- **Cause.** The try ruled it out by the arbiter that it had named before a rolling restart.
- **Fix.** Once an instance of a ledger is silent, a try forgets the other arbiters that it knows only from earlier tries. See [the design](../where-a-name-leads.md).
- **Test.** `test_standby_that_has_joined_a_ledger_settles_its_keys.py`, in `tests/system/names`.
