# OR-8: Stored messages could all fail with no alert

- **Found by** an independent model tester.
- **Showed as** a member's `tessa_gateway_payments_total` first appearing at 20 failures, after a restart. Its rate is then 0.
- **Cause.** A member was counted only from its first outcome.
- **Fix.** It is from its first open key.
- **Left.** A member whose first keys open and end between two scrapes shows no rise until its next.
- **Test.** `tests/system/health/test_first_failures_after_a_restart_raise_their_counter.py`.
