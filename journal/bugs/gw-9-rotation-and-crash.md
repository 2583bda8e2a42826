# GW-9: A crash during rotation doubled audit lines

- **Found by** an independent model tester.
- **Showed as** 200 of 200 lines in both files after a rename, SIGKILL and a start.
- **Cause.** The log did not say which lines the file had taken, and a file with another inode counted as having none.
- **Fix.** A mark in the log follows each sync of the file. For the last batch, a start looks through the folder for the
  file that holds those lines after the mark. So it is found under any name, and after a copy to another disk.
- **What is left.** If a crash comes between the file's write and the mark, and the file also leaves the folder before the next start, that
  batch is added again, byte for byte, and a warning says so. The file that left may end in half a line.
  No order of writes avoids it. Some one system call puts a line into the file, and changes no other file. A crash just before that call and one just after
  it leave the same folder, once the file has gone. The start must add the line in the first case, and so adds it in the second. Only a way to reach the file
  that has gone could tell them apart.
- **Tried.** A hard link beside the log would keep the file within reach, but gzip and logrotate refuse files with other
  links. A link that lasts only from the write to the mark is nearly always there under load. A file handle (`name_to_handle_at`) needs a privilege,
  and ends with the file, which gzip removes.
- **Test.** `a_rotation_that_a_second_start_and_a_crash_interrupt_leaves_one_line_a_message`, and
  `the_files_of_release_0_2_are_taken_up_whole_under_either_name` on files that release wrote. The three tests of orders in
  `audit/tests/orders.rs` run the files on a simulated disk that fails as Linux's do: every order of five of 14 events, each
  of six faults at each system call of every order of four, and 50,000 long histories.
  `known_issue_a_file_that_leaves_the_folder_after_a_crash_has_no_line_repeated` is expected to fail.
- **Since 0.3.** The record is the log, which nobody rotates. The file is a copy, in which that last batch can still be repeated, as the expected failure still shows. `rotations_and_crashes_neither_repeat_nor_lose_a_line` has the real files.
- **The sweep came back,** as `no_fault_at_any_system_call_repeats_tears_or_loses_a_line`: every order of three of six events, with five faults at each call. It found two
  faults of the copy at once, and failed before each fix. The log had every line in both.
  - A renamed file that could be neither completed nor cut was left as it was, with a torn line, and the next file began. The next now waits.
  - A start believed that a marked file's name was on the disk. A power cut could then take the whole file, and its lines were not copied again. Each start now syncs the name.

  The mark is now synced with the file, so a power cut and a file that leaves repeat a second's lines at most, where it was the kernel's half minute.
- **The proof above has one gap, which does not help.** `sendfile`, `splice` and `copy_file_range` advance an offset in memory within the call that writes, and that memory
  could be a mapping of the mark. All three refuse a file that is open for appending (tried: `EINVAL`, `EINVAL`, `EBADF`). Without that flag an append-only file cannot be opened,
  and `copytruncate` leaves a hole. Nor would it cover a power cut.
- **Closed** by [following the log](../following-the-log.md). The gateway writes no copy, and a reader goes on from the last line that it has. `test_follower_has_each_line_once.py` replaces these tests.
