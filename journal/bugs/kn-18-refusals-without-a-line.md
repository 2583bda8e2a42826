# KN-18: A refusal could leave no audit line, and a line after a crash lacked its paths

- **Found by** the project's own records.
- **Showed as** nothing in the file for what was refused past a backlog of 100,000 records, and `networks: []` for a message
  that was under way at a crash.
- **Cause.** Such refusals were only counted. The first record is written before any path is chosen.
- **Fix.** One line for each direction later stands for those refusals, with their number and times. After a crash
  `networks` is null, which no longer says that none was crossed.
- **What is left.** Lines of their own would need a disk that takes none, or memory without bound. Paths could outlast a
  crash only if each failover waited for a sync; the receiver's line has the networks.
- **Test.** `one_line_stands_for_the_refusals_that_the_backlog_had_no_room_for`,
  `each_message_has_one_line_at_each_end_even_after_a_crash`.
  `known_issue_each_refusal_has_its_own_line_however_long_the_disk_is_full` is expected to fail.
