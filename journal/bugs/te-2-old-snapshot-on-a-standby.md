# TE-2: TC-5 remains if the snapshot is started on another machine (open)

**Found by** a model tester who tried [TC-5's fix](tc-5-rollback-past-the-upgrade.md). It repeated in 4 runs of 4, from both earlier releases, and 9b4edb0d has it too.

**How it showed.** The replicas are out of reach, and a receiver's snapshot from before its upgrade is mounted on a standby that was booted before the snapshot's last record. A booked key is `not_sent`.

**Cause.** `Epoch::begin` takes a log with no epoch and no note, last written since this boot, for a first start. That assumes that the lost run was on this machine.
TC-5's test had covered this state until its reboot was made truer, so that change had made it less strict. This bug's test restores the case.

**Not tried.** A new epoch at each first start on an earlier release's log. Four upgrades under load that did begin one left none of about 2,500 keys `unknown`. An upgrade after a crash, or amid a cut, was not run.

**Test.** `tests/system/upgrades/test_snapshot_from_before_the_upgrade_on_a_standby_voids_no_booked_key.py`, an expected failure.
