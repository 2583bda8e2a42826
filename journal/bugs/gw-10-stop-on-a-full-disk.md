# GW-10: Stopping on a full disk lost lines and outcomes, with exit status 0

- **Found by** an independent model tester.
- **Showed as** 20 refusals without a line, and 13 to 15 acknowledged payments recorded as unknown.
- **Cause.** Lines that the disk did not take were held in memory, a stop tried once, and its result was dropped.
- **Fix.** A message moves only once the log has room set aside for its final line, and 128 KiB more for refusals. A stop
  tries for 10 s, then prints what the log lacks and exits with 2. It no longer waits for ever on a disk that hangs.
- **What is left.** With no room anywhere, refusals past the first 300 or so are only in memory, and SIGKILL loses them. On
  a file system that copies on write, or a thin volume, room that was set aside may not be there. No fix is possible: a refusal
  cannot itself be refused, and any room that is set aside ends. No payment moves meanwhile.
- **Test.** `a_stop_on_a_full_disk_fails_and_gives_up_the_lines_that_the_log_lacks`,
  `a_full_disk_takes_the_outcomes_of_all_that_is_under_way_however_much_is_refused`. The three tests of orders in
  `audit/tests/orders.rs` run the files on a simulated disk that fails as Linux's do: every order of five of 14 events, each
  of six faults at each system call of every order of four, and 50,000 long histories.
  `known_issue_a_kill_on_a_full_disk_loses_no_refusal` is expected to fail.
