# LG-16: A restored audit file silently lacked payments

- **Found by** an independent model tester.
- **Showed as** a gap of the 20 payments between the backup of the file and that of the log.
- **Cause.** A file with another inode was taken for a rotation's new one.
- **Fix.** If its last whole line is a record of this log, by id and number, the copy goes on from there.
- **Left.** A restored file that has no line cannot be told from a new one.
- **Test.** `a_restored_file_goes_on_from_its_own_last_line`.
