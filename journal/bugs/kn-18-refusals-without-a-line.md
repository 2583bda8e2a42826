# KN-18: A refusal could leave no audit line, and a line after a crash lacked its paths

- **Found by** the project's own records.
- **Showed as** nothing in the file for what was refused past a backlog of 100,000 records, and `networks: []` for a message
  that was under way at a crash.
- **Cause.** Such refusals were only counted. The first record is written before any path is chosen.
- **Fix.** One line for each direction later stands for those refusals, with their number and times. After a crash
  `networks` is null, which no longer says that none was crossed.
- **A second fix.** The sender tells a witness of each new path before a packet takes it. The gateway's witness writes the message's page of a file in
  `/dev/shm`, which outlives a kill and never waits for a disk. The next start completes the lines from it. That costs two system calls a message, and 4 KiB
  for each under way. The hook is in `Terms` and not in `Submission`, whose fields callers of 0.2 may list in full.
- **What is left: lines of their own.** [GW-10](gw-10-stop-on-a-full-disk.md) shows why G10 and G11 cannot both hold for ever on a full disk.
- **What is left: networks after a power cut.** A list is true only if each new path is stored before a packet takes it. A write can take as
  long as the disk likes, and a failover has 1 s (B6), so a failover cannot wait for it. Paths that are noted without waiting may be incomplete, and nothing
  tells when. The networks of all cached paths, noted at the start, are not those used, and a lookup may add more. So after a power cut no fix is possible.
  The receiver's line has the networks that brought the message.
- **Test.** `one_line_stands_for_the_refusals_that_the_backlog_had_no_room_for`,
  `each_message_has_one_line_at_each_end_even_after_a_crash` (which asked for null before), `a_line_gets_all_of_its_paths_or_none`.
  `known_issue_each_refusal_has_its_own_line_however_long_the_disk_is_full` and `known_issue_a_senders_line_has_its_networks_after_a_power_cut` are expected to fail.
- **Since 0.3.** Refusals are counted, and owed no line. A try's networks are logged 20 ms into its offer and at each new path, and a key that settles after a crash
  gets those that its receiver recorded. A path that was taken just before the crash, and brought nothing, can still be missing. The test is `each_try_has_one_line_at_each_end_even_after_a_crash`.
- **That was weaker than 0.3,** since every payment that a kill caught in its first 20 ms had no paths, and a list that was short did not say so. The record that precedes an offer now has
  the paths of the last message to that instance, at no further sync. Any other path is recorded at once. A line that rests on those says `estimated`. This also spares every payment over a round trip of
  20 ms its third record. `tests/system/gateway_log/test_kill_keeps_the_paths_of_the_last_payments.py` kills as the payment arrives: none of 5 had its path before, and all do now.
- **Not chosen.** Only memory that outlives the process and never waits for a disk is exact after a kill, which is the file in `/dev/shm` again: a second store, which a cleaner or a container's restart removes.
  A mapped file beside the log waits for the disk whenever its page has been written back, and would stop a failover.
- **Left.** A path that is new for its receiver, and is taken within one commit of a crash, can be missing from an `estimated` line.
- **Not built.** The receiver could record the path that brought a message, and return it as it does the networks. That changes the wire and every received record, and still misses a path on which the message was lost.
- **Closed** by [following the log](../following-the-log.md). No guess is logged any more. The line may lack a path, and says so. The test is `test_line_after_a_kill_has_only_paths_that_were_taken.py`.
