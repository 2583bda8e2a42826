# OP-31: With one replica hung, grants held up a revocation

- **Found by** an independent model tester of the fix for [OP-22](op-22-overlapping-commands.md), which caused it.
- **Showed as** 13 of 70 parallel grants failing, and `host revoke` taking half a minute.
- **Cause.** Each `grant` waited a second for the hung replica while it held the folder's lock.
- **Fix.** `grant` takes no lock, since it writes nothing back. No command waits for more than a majority of the replicas.
- **Test.** `tests/system/revocation/test_is_not_held_up_by_grants.py`.
