# DV-6: tests that failed by chance

- **A test's own race,** found in a model's review: `test_overloaded_replica_ends_on_sigterm` listed `/proc/PID/task`, and then read a thread that had ended. It failed 2 runs of 7. `Process.threads` now does that for it, for its twin and for `is_paused`.
- **Two tests of open bugs had to pass.** `test_claiming_a_queue_holds_no_flow` (CO-3) failed 15 runs of 132 on a starved machine, and `test_full_line_is_not_blamed` (FL-1) 1 of 48. The bugs are still open.
  Each symptom is now an expected failure. A new verdict, WORSE, is never excused. These tests give it if a payment is lost, doubled or falsely `not_sent`, which they did not check before.
  They also give it if over a twentieth of the flow stays on the carrier, or under a quarter of the payments pass.
  What is lost: a change that has a full line blamed in every run no longer fails CI.
- **Strain.** Repeats on a quiet machine cannot show a timed test's margin. `--strain` adds 50 ms to each sync of the product, and `.ci/run strained_system_tests` also doubles the crowd.

## The first run under strain

Of 823 tests that ran, nine failed, and none showed a loss or a false outcome. None was traced, and no limit was changed.

| Tests | What failed | By reading |
| --- | --- | --- |
| `test_recv_moves_waiting_lines…`, `test_recv_waits_for_a_non_blocking_pipe`, `test_steady_pipeline_is_not_timed_out`, `test_follower_has_each_line_once`, `test_planned_stop_gives_a_pipeline…` | The set-up's load was not reached in time | They send one message after another, and each waits for its syncs |
| `test_instances_share_the_load…`, `test_answers_obey_both_ends_across_a_cut`, `test_stored_messages_follow_once_one_is_taken` | A limit on time: 1.65 s of 1.5, 1.03 s of 1, and 10.6 s of 6. The first also had uneven shares | A payment takes about 0.68 s under load with such syncs, which the limits include |
| `test_full_disk_refuses_new_keys…` | `/health` was not ok 15 s after there was room | Not known |

Sixteen of the Rust network tests failed together once, while the machine's load was 270, mostly with "no path server answered in time". They passed when it had fallen.
