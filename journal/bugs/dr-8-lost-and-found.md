# DR-8: `--new-id` did not start on a disk of its own

- **Found by** an independent model tester.
- **Showed as** "lost+found: Permission denied".
- **Cause.** It synced every name in the folder.
- **Fix.** It syncs the log's own files.
- **Test.** `tests/system/gateway_log/test_new_id_starts_on_a_disk_of_its_own.py`.
