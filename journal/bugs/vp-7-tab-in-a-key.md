# VP-7: The examples took two keys that differ by a tab for one

- **Found by** an independent model tester.
- **Showed as** two payments acknowledged, and one booked.
- **Cause.** The fix of [EX-6](ex-6-uuid-as-key.md) admitted every key, and Java's server turns a tab into a blank.
- **Fix.** Both examples reject a key with either, as they did before.
- **Test.** `tests/system/examples/test_keys_that_differ_by_a_tab_are_two_payments.py`.
