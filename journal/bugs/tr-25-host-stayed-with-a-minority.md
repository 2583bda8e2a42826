# TR-25: A host stayed with two cut-off replicas, and missed a revocation

- **Found by** an independent model tester. 0.2 does the same.
- **Showed as** a revoked host paying in its open sessions for as long as two of five replicas were cut off.
- **Cause.** A host followed two replicas. The fix of [TR-22](tr-22-cut-off-replica-ended-its-feed.md) called the others
  only when a session was to be opened.
- **Fix.** Once its primary has lacked a majority for 1 s, a host follows every replica.
- **Cost.** Those connections then stay open.
- **Test.** `every_replica_is_followed_while_the_primary_lacks_a_majority`, and `tests/system/revocation/test_hosts_leave_two_cut_off_replicas.py`.
