# LG-17: The audit file skipped segments that had been moved away

- **Found by** an independent model tester.
- **Showed as** 50 of 50 payments missing, and no alarm, after its disk was full for longer than `--keep`.
- **Cause.** Segments were named `*.audit` whether or not they had been copied, and the copy did not look where its history began.
- **Fix.** A forgotten segment keeps its name until the file has synced its lines. A gap is still possible after a run without `--audit`, and raises an alarm until the next start.
- **Test.** `no_segment_can_be_moved_away_before_the_audit_file_has_it` and `records_that_were_moved_away_are_not_skipped_in_silence`.
