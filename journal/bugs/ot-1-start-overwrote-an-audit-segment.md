# OT-1: A start renamed a backup's short segment over the whole one

- **Found by** an independent model tester.
- **Showed as** 5 of 25 payments left in the `*.audit` files.
- **Cause.** A start retired every forgotten `N.log`, over whatever had the other name.
- **Fix.** A folder that has a segment under both names is refused.
- **Test.** `tests/system/gateway_log/test_start_overwrites_no_audit_segment.py`.
