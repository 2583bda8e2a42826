# OR-3: After a restore, the audit file has two lines for one verdict

- **Found by** a model tester.
- **Shows as** two `acknowledged` lines with two ids, for a key that was open in the backup and had ended since.
- **Cause.** The restored log fetches the verdict, and its record needs the line. The file already has the original's.
- **Tried, and taken back.** In c87ea655 a restored log read its file, and left out any verdict that was there. That [lost lines](lk-4-lines-taken-for-repeats.md). It also still repeated one after a rotation or a further start, so readers had to count by key all the same.
- **Why it stays.** The restored log's record has a new id, and the file is only appended to. So it has either every line of the log, or each verdict once. A narrower filter would still leave out an id that `gateway audit` prints. And once the file is rotated away, nothing tells whether the original lived to write its line.
- **Not chosen.** An id that follows from the key and the try would let readers drop it. But the original may have paid in a later try, and a key that was forgotten may be used again.
- **Test.** `gateway_log/test_restore_gives_no_payment_a_second_audit_line.py`, expected to fail.
- **Closed** by [following the log](../following-the-log.md). A follower stops at a restore, and the restored log's line says `second_hand`. The test is now in `test_follower_refuses_what_it_cannot_continue.py`.
