# GA-4: Voids for dead receivers starved a payer's other payments

- **Found by** a model tester.
- **Showed as** 2.8 of 3 cores, 4.8 GB and a median of 4.2 s for payments to a sound receiver, once 450,000 stored messages for 400 dead ones had expired after a restart.
- **Cause.** Each key sent its own voids every 3.2 s, within 1,024 for each instance and thread, however that instance fared.
- **Fix.** `sender/voids.rs` has a line for each instance. It begins with 32 at once, gains one with each answer, and has one at a time while the instance fails. A key that has another instance to ask takes that.
- **Cost.** After a start, the voids to one instance need five round trips to reach their full rate.
- **Test.** `test_voids_for_dead_receivers_hold_up_no_payment`, with `--full`. One run on four crowded cores gave: 138 x acknowledged; the median took 0.012 s, and the slowest 2.270 s; the payer uses 0.3 cores and 2088 MB. The trial `keys_that_wait_for_a_dead_instance_cost_few_calls_and_settle_when_it_returns` counts the calls in CI.

A key that waits still has a timer, since its name may gain an instance that could settle it, and only its own turn notices that. The timers stretch with the number of keys that wait, so a thread looks at 5,000 a second at most.
