# XR-1: A resent key stays void for as long as it was old (open)

- **Found by** a model tester, in trying the fix of XG-5, which caused it.
- **Shows as** a 503 for a new try with a later deadline, after a resent message has ended `not_sent`. No outcome is false, and the reply's `deadline` says how far the void reaches.
- **Cause,** as read. `adopt` adds the message's age to what it takes for voided, so as to pass every round that the original may have voided.
- **Why that fix stays.** Without it `resend` ended stored messages unsent.
- **Not tried.** A bound on how far rounds may pass the deadline. The seeded trials' bound on rounds was loosened for restored logs, and allows this; it should be so only for resent keys.
- **Test.** `test_key_that_was_resent_can_be_tried_again.py` expects the failure.
