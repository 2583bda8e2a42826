# GW-26: A full disk doubled lines of an append-only audit file

- **Found by** an independent model tester.
- **Showed as** 8 of 40 payments with two lines, and a torn one, under `chattr +a`.
- **Cause.** A batch that was written in part could not be cut off, and was written again whole.
- **Fix.** If the cut is refused, only the rest of the batch is added. A start completes a torn line in the same way.
- **What is left.** After a failed sync such a file cannot be mended, so its last batch is added again, with the same ids.
- **Test.** `so_do_kills_and_a_full_disk_with_a_file_that_cannot_be_cut`.
- **Since 0.3.** The record is the log, and the file a copy. The test is `tests/system/gateway_log/test_append_only_audit_file_outlasts_a_full_disk.py`, on a real file system.
