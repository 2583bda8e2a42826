# STO-91: The lab's checker can lose all its sources of certificates

- **Found by** a rollover while two of every member's three replicas were dead.
- **Showed as** 1,234 breaks of `only_valid_segments`, with "no certificate is known for the key". The history lacked the new TRC and chains. With other survivors the same run held.
- **Cause.** `Feed::new` in the lab's probe draws five replicas once, and dials only those. It also takes bans and revocations from them, so by reading it would miss those too, and pass a run that it should not.
- **Fix.** Each new connection goes to the next of all replicas, in a random order.
- **Test.** `tests/system/certificates/test_labs_checker_learns_new_keys_while_replicas_are_dead.py`.
