# LG-10: Under another member, open keys were voided in the wrong scope

- **Found by** a model tester.
- **Showed as** a booked payment `not_sent`, and a stored one booked twice.
- **Cause.** A key's scope at its arbiter is the sending member, and nothing compared the record's with the present one.
- **Fix.** A start fails while the log has another member's open keys. With `--new-id` they wait for the operator, and no call names them. This also covers logs that do not yet record their member.
- **Test.** `a_log_with_open_keys_is_not_settled_as_another_member`.
