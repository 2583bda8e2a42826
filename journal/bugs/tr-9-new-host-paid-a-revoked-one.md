# TR-9: A new host paid a revoked host

- **Found by** an independent model tester.
- **Showed as** 3 of 12 payments with one replica hung, and all of them with none up.
- **Cause.** A path inside the member needs no lookup, so nothing waited for a replica, and a host's folder had no decisions.
- **Fix.** The wait of [TR-8](tr-8-host-missed-a-revocation.md). `host grant` writes the decisions, and a host saves those that it learns.
- **Limit.** A host that did not run since a revocation, and starts with no replica up, cannot know of it.
- **Test.** `a_host_knows_of_a_revocation_at_a_start_with_no_replica_up`, and `tests/system/revocation/test_new_host_pays_no_revoked_one.py`.
