# DV-6: tests that failed by chance

- **A test's own race,** found in a model's review: `test_overloaded_replica_ends_on_sigterm` listed `/proc/PID/task`, and then read a thread that had ended. It failed 2 runs of 7. `Process.threads` now does that for it, for its twin and for `is_paused`.
- **Two tests of open bugs had to pass.** `test_claiming_a_queue_holds_no_flow` (CO-3) failed 15 runs of 132 on a starved machine, and `test_full_line_is_not_blamed` (FL-1) 1 of 48. The bugs are still open.
  Each symptom is now an expected failure. A new verdict, WORSE, is never excused. These tests give it if a payment is lost, doubled or falsely `not_sent`, which they did not check before.
  They also give it if over a twentieth of the flow stays on the carrier, or under a quarter of the payments pass.
  What is lost: a change that has a full line blamed in every run no longer fails CI.
- **Strain.** Repeats on a quiet machine cannot show a timed test's margin. `--strain` adds 50 ms to each sync of the product, and `.ci/run strained_system_tests` also doubles the crowd.
