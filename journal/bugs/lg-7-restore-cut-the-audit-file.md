# LG-7: A start on a restored log cut a rotated audit file

- **Found by** an independent model tester.
- **Showed as** 50 of 50 lines gone, which were the last record of those payments.
- **Cause.** After any error, whatever followed the mark was taken for a torn tail. One such error was a hole: a backup's short segment among later ones, which the later summary hid.
- **Fix.** The copy knows which bytes this process has written, and cuts no others. If it can neither complete nor cut a file, it begins no next one. `--new-id` reads every record, and refuses a hole.
- **Cost.** A start fails while a rotated file, which a crash left with a torn line, cannot be written. `--new-id` takes as long as reading the log, and refuses one with a damaged record.
- **Test.** `no_fault_at_a_start_on_a_restored_log_cuts_a_rotated_file` and `a_backup_that_is_mixed_with_later_segments_is_refused`.
