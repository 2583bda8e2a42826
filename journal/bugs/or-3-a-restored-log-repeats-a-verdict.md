# OR-3: After a restore, the audit file has two lines for one verdict (a remainder is open)

- **Found by** a model tester.
- **Showed as** two `acknowledged` lines with two ids, for a key that was open in the backup and had ended since.
- **Cause.** The restored log fetches the verdict, and its record needs the line. The file already has the original's.
- **Fix.** A restored log reads what its file has past the mark, which the original wrote. It does not copy a verdict that is there.
- **Test.** `gateway_log/test_restore_gives_no_payment_a_second_audit_line.py`, which was an expected failure, and `a_verdict_that_the_original_has_copied_is_not_copied_again`.
- **Left.** The line comes twice if the file with the original's has been rotated away, or if the verdict is fetched only after a further start. As with [GW-100](gw-100-a-second-verdict.md), a line that cannot be seen may be lost, and one too many is the lesser harm.
- **Not chosen.** An id that follows from the key and the try would let readers drop it. But the original may have paid in a later try, and a key that was forgotten may be used again.
