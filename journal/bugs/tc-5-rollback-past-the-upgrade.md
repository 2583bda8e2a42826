# TC-5: A receiver that went back past its upgrade called a booked key `not_sent`

- **Found by** a model tester.
- **Showed as** a false `not_sent` in 4 runs of 4. The receiver had no ledger, its reply was lost, it rebooted on the snapshot, and its replicas missed the rollback. It is a rest of [RB-1](rb-1-rolled-back-receiver.md).
- **Cause.** A log with no epoch and no note counted as whole, under the log's own id, which the lost epoch had too. But a missing note proves a first start only if the memory would still have one.
- **Fix.** Such a log goes on in its epoch only if its last record was written after the boot, and after `/dev/shm` was mounted. Otherwise it begins a new one, as any log does after a reboot.
- **Tests.** `upgrades/test_receiver_that_went_back_past_its_upgrade_voids_no_booked_key.py`, whose reboot now mounts a new `/dev/shm` where it emptied the old one. `an_earlier_releases_log_goes_on_only_if_it_was_written_since_the_boot`.
- **Cost.** An upgrade with a reboot or a new container, or of a gateway that has written no record since the boot, costs what a reboot does. It reads the log's last segment once more.

| Option | Why not |
| --- | --- |
| A new epoch at each upgrade | Exact, but every upgrade under load would hand keys to the operator |
| A new id for offers, and the old one kept for voids | Payments under way at the upgrade could not be offered again, and the file `epoch` would need a further field |
| **Compare the last write with the memory's age** | Chosen. An upgrade in place is unchanged |

**What is left.** A clock that is behind the snapshot's at the boot hides the reboot. So does a run of the earlier release on the snapshot before the upgrade is repeated: that release takes its own silence for proof anyway.
