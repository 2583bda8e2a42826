# OP-4: `pull` did not bring back the revocations of hosts

Found by a second independent model tester, after the stolen-replica runbook. Cause, fix and test are those of
[TR-10](tr-10-restore-lost-host-revocation.md).
