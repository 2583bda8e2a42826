# CR-3: A replica whose key was not trusted stayed the speaker

- **Found by** a model tester.
- **Showed as** no payments once the member's segments had expired, beside two replicas that could sign.
- **Cause.** Being able to speak did not include being able to sign.
- **Fix.** It gives way to an able sibling that says that it can sign. Making every replica without a key unable would have had all three speak during each emergency rollover.
- **Test.** `tests/system/replicas/test_replica_without_a_trusted_key_leaves_speaking_to_a_sibling.py`.
