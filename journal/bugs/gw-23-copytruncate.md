# GW-23: After `copytruncate` and a crash, a start cut an audit line and doubled others

- **Found by** an independent model tester.
- **Showed as** one line that was not JSON, and five messages with two.
- **Cause.** The mark was trusted by inode and length, and fell inside a line of the file that had grown again.
- **Fix.** Each batch compares the file's length with the mark, and marks it anew if they differ. A start cuts off only what
  the log has, whole or torn.
- **What is left.** `copytruncate` itself loses what is written between its copy and its cut. Rotate by name.
- **Test.** `a_file_that_is_emptied_or_deleted_behind_its_back_loses_no_later_line`.
- **Since 0.3.** The record is the log, and the file a copy. The test is `a_file_that_is_deleted_or_written_to_by_others_loses_no_later_line`.
