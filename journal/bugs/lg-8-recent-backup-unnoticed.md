# LG-8: A recent backup went unnoticed without extended attributes, or with `rsync -X` (DR-9)

- **Found by** an independent model tester.
- **Showed as** `not_sent` for a booked payment, and a stored one booked twice.
- **Cause.** Between two writes of `head`, only an extended attribute told a restore. It could be missing, be set back, or be lost to a power cut.
- **Fix.** [The tag is a file's name](../noticing-a-restore.md).
- **Cost.** A second sync for each commit.
- **Test.** `a_backup_with_the_present_head_is_noticed_however_it_is_put_back`, and in `tests/system/gateway_log/`, `test_recent_backup_is_noticed_without_extended_attributes.py` and `test_restore_after_a_power_cut_is_noticed.py`.
