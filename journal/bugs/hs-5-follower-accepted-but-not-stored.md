# HS-5: A message with `after` got 202, but was not stored

- **Found by** a model tester.
- **Showed as** a message that was never sent, and a reason that blamed a move.
- **Cause.** Its name led nowhere, so it had no member, yet it was left to wait for its lead.
- **Fix.** A try with no member ends at once, with the true reason. See [the design](../where-a-name-leads.md).
- **Test.** `test_stored_follower_is_sent_once_its_name_resolves.py`, in `tests/system/names`.
