# RC-7: A missing answer was never asked of a new instance

- **Found by** a model tester.
- **Showed as** `undelivered` for ever, though the ledger had the answer.
- **Cause.** Only the instances of the record were asked.
- **Fix.** So are those of the repeat, and those that the member lists now. See [the design](../where-a-name-leads.md).
- **Test.** `test_missing_answer_comes_from_a_new_instance.py`, in `tests/system/names`.
