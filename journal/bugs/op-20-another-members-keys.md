# OP-20: A replica reloaded another member's keys

- **Found by** an independent model tester.
- **Showed as** /health ok while the replica signed as its sister, so that its member's link states stopped.
- **Cause.** Nothing compared the chain's member with `isd_as`.
- **Fix.** `Credentials::of` does, for replicas, hosts, `export`, `host grant` and `doctor`.
- **Test.** `another_members_keys_are_refused`, and `tests/system/reloads/test_another_members_keys_are_refused.py`.
