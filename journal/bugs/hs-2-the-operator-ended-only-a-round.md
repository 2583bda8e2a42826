# HS-2, KY-2: A stored message was booked after the operator's `not_sent`

- **Found by** a model tester.
- **Showed as** a second POST within 2 s.
- **Cause.** The operator voided one round, and the sender took that void for its own.
- **Fix.** An offer carries the whole try's deadline, and the operator voids up to that. The reply says whose void it is, so that no round goes to another instance either. A second `not_sent` for a key must name its try, and at a payer it also ends a try that waits behind.
- **Test.** `outcomes/test_operators_not_sent_ends_a_stored_message.py`; `a_not_sent_that_the_operator_gives_twice_ends_no_later_try`.
- **A changed check.** The outbox's trials demanded this bug: that such a message is delivered in the end. They now excuse one that their own operator has voided.
- **Left.** Both gateways need the fix.
