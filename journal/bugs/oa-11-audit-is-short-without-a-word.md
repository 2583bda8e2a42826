# OA-11: `gateway audit` leaves out archived tries without a word (open)

- **Found by** a model tester.
- **Showed as** exit 0 and no warning once the `*.audit` files were moved away, as the manual allows, in 4 runs of 4.
- **Cause.** By reading: only `--after` has the warning.
- **Untried fix.** Warn in every mode.
- **Test.** `gateway_log/test_audit_says_that_segments_were_moved_away.py` is expected to fail.
