# GW-10: Stopping on a full disk lost lines and outcomes, with exit status 0

- **Found by** an independent model tester.
- **Showed as** 20 refusals without a line, and 13 to 15 acknowledged payments recorded as unknown.
- **Cause.** Lines that the disk did not take were held in memory, a stop tried once, and its result was dropped.
- **Fix.** A message moves only once the log has room set aside for its final line, and 128 KiB more for refusals. A stop
  tries for 10 s, then prints what the log lacks and exits with 2. It no longer waits for ever on a disk that hangs.
- **A second fix.** Refusals past the first 300 or so wait in memory, and SIGKILL lost them without a trace. Now the first of them
  is logged with `gap_follows`, in room kept for that. Its plain line replaces it only once the log has all the others.
- **What is left.** Those refusals still have no line, and no payment moves meanwhile. G10 wants every POST answered "not sent" while the disk
  is full, and G11 a line for each, with a key of up to 255 bytes. Any number may come, and the room is finite, so one of the two must give.
  The gap is unmarked if the disk takes no write at all, or if room that was set aside is not there, as on a thin volume.
- **Considered: taking no connection while a refusal could not be recorded.** With room set aside for each open connection, that
  keeps G11. It breaks both halves of G10: the payer gets no "not sent", and `/health`, on the same port, cannot say why. A connection that the kernel
  has queued ends in a reset, which a payer must take for unknown. That is worse than a missing line for a payment that never moved.
- **Test.** `refusals_that_a_kill_takes_from_a_full_disk_leave_a_line_that_marks_the_gap` (a kill at each system call), `a_stop_on_a_full_disk_fails_and_gives_up_the_lines_that_the_log_lacks`,
  `a_full_disk_takes_the_outcomes_of_all_that_is_under_way_however_much_is_refused`. The three tests of orders in
  `audit/tests/orders.rs` run the files on a simulated disk that fails as Linux's do: every order of five of 14 events, each
  of six faults at each system call of every order of four, and 50,000 long histories.
  `known_issue_a_kill_on_a_full_disk_loses_no_refusal` is expected to fail.
- **Since 0.3.** Closed. A refusal is no outcome, and is only counted, so no line is owed. The tests are `a_full_disk_takes_no_new_key_and_the_end_of_each_open_one` and `tests/system/gateway_log/test_full_disk_refuses_new_keys_and_answers_old_ones.py`.
