# LK-4: The audit file lacked lines that a restored log took for repeats

- **Found by** a model tester's checker, as four lines of a log that its file lacked. A second tester reproduced that: each had a twin under another id. Reading the fix for [OR-3](or-3-a-restored-log-repeats-a-verdict.md) then gave that tester one harmful case, and us two.
- **Showed as** no line for a forgotten key that was used again while the log was moved. As one line for a payment that `resend KEY` had made a second time. And as `unknown` for the last line of a paid key: the restored log wrote that line when the try was overdue, and then left out the verdict.
- **Cause.** Any line with the same key and outcome counted as the same line.
- **Fix.** The filter is deleted. The file has every line of its log, and OR-3 is open again.
- **Tests.** `gateway_log/test_audit_file_has_every_line_of_a_restored_log.py`, and the tester's `test_audit_file_has_a_key_that_is_used_again.py`. All three failed before. `a_restored_log_leaves_out_no_line_for_one_that_the_original_has_copied` replaces three unit tests that asked for the filter.
