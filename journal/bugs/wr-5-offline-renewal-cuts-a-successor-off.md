# WR-5: An offline renewal from another folder cuts a revoked address's successor off

- **Found by** an independent model tester of [the fix for WT-2](wt-1-faults-in-revoking-an-address.md), which caused it.
- **Showed as** a `host grant` that exits 0, and a host that cannot pay once it has that grant. Granting again with `--successor`, as the runbook asks of each folder, mends it.
- **Cause.** That folder is off line, has never granted the key, and writes into an empty folder. So it knows of no revocation, and its grant succeeds none.
- **Fix.** A successor's grants also go into a file that is named for the revocation, so such a renewal does not overwrite them. While the last grants are revoked, the host goes by those, and its alarm names the step and when they end.
- **Not chosen.** To have that renewal count: its command knows no more than a timer that renews the stolen key. To prefer the kept grants always: after a needless `--successor`, the new ones are good and last longer.
- **Cost.** A file in a successor's folder. Such a renewal prolongs nothing, so the alarm must be answered before the earlier grant ends.
- **Test.** `test_offline_renewal_cuts_no_successor_off.py`, which was an expected failure. It now also checks the alarm and its cure.
