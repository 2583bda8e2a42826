# HS-3: Stored messages ignored a change of weights

- **Found by** a model tester.
- **Showed as** half of 200 messages at an instance of weight 0.
- **Cause.** Their order of instances was drawn once, at the POST.
- **Fix.** Each round draws it anew, as does a try whose name gains an instance or comes back. One that has used up a round still goes last. See [the design](../where-a-name-leads.md).
- **Test.** `test_stored_messages_follow_new_weights.py`, in `tests/system/names`.
