# TR-19: After a rollover, a host that started with its replicas down could not pay

- **Found by** an independent model tester of the fix for [TR-9](tr-9-new-host-paid-a-revoked-one.md), which caused it.
- **Showed as** "no certificate is known for this key" of the host's own member.
- **Cause.** The host saved the TRC that ended its folder's chain, and not the new chain.
- **Fix.** It saves the chain that it signs under whenever that changes.
- **Test.** `tests/system/certificates/test_host_starts_without_replicas_after_a_rollover.py`.
