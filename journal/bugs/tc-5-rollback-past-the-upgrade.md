# TC-5: A receiver that goes back past its upgrade calls a booked key `not_sent` (open)

- **Found by** a model tester.
- **Showed as** a false `not_sent` in 4 runs of 4. The receiver had no ledger, its reply was lost, it rebooted on the snapshot, and its replicas missed the rollback. With a snapshot from after the upgrade the key stays `unknown`. It is a rest of RB-1.
- **Cause.** A log with no epoch and no note counts as whole, under the log's own id, which the lost epoch had too.
- **Untried fix.** Begin a new epoch at the first start on an earlier release's log. Keys that are open across the upgrade would then need the operator.
- **Test.** `upgrades/test_receiver_that_went_back_past_its_upgrade_voids_no_booked_key.py` is expected to fail.
