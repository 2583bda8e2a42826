# WR-5: An offline renewal from another folder cuts a revoked address's successor off

- **Found by** an independent model tester of [the fix for WT-2](wt-1-faults-in-revoking-an-address.md), which caused it. Open.
- **Shows as** a `host grant` that exits 0, and a host that cannot pay once it has that grant. Granting again with `--successor`, as the runbook asks of each folder, mends it.
- **Cause.** That folder is off line, has never granted the key, and writes into an empty folder. So it knows of no revocation, and its grant succeeds none.
- **Why the fix stays.** The command knows no more here than a timer that renews the stolen key, whose grant must not count. A stolen key that pays is the worse.
- **Not tried.** The host could keep its last grant and raise an alarm. That needs a second copy of it in the host's folder.
- **Test.** `test_offline_renewal_cuts_no_successor_off.py` expects the failure.
