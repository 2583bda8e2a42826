# OR-4: Payments within a member raised the alert for no spare path

- **Found by** an independent model tester.
- **Showed as** `tessa_spare_paths` 0 for the gateway's own member.
- **Cause.** That route has one path, which crosses no link.
- **Fix.** The series leaves it out.
- **Test.** `tests/system/health/test_payment_within_a_member_needs_no_spare_path.py`.
