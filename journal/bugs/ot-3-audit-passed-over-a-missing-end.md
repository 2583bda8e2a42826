# OT-3: `gateway audit` exited with 0 although the last payments were missing

- **Found by** an independent model tester.
- **Showed as** 20 and 24 of 40 payments.
- **Cause.** It ignored `head`'s count, and took a cut `*.audit` file for a torn tail.
- **Fix.** Both are errors, after the lines that could be read.
- **Left.** An archive's last file, cut exactly between two frames, looks whole.
- **Test.** `tests/system/gateway_log/test_audit_names_a_missing_end.py`.
