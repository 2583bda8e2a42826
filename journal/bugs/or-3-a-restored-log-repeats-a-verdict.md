# OR-3: After a restore, the audit file has two lines for one verdict (open)

- **Found by** a model tester.
- **Showed as** two `acknowledged` lines with two ids, for a key that was open in the backup and had ended since.
- **Cause.** The restored log fetches the verdict, and its record needs the line. The file already has the original's.
- **Not fixed.** As with [GW-100](gw-100-a-second-verdict.md), two logs each have a line, and the second cannot know whether the first's survives: it may have been rotated away, or lost with the log.
  An id that follows from the key and the try would let readers drop it, but a restored file finds its place by the record's number in the id. That was not built.
- **Test.** `gateway_log/test_restore_gives_no_payment_a_second_audit_line.py`, which is expected to fail.
