# RA-1: After one slow answer, stored messages ended long before their deadline

- **Found by** a model tester.
- **Showed as** 200 `not_sent`, with 30 s left.
- **Cause.** A message with less time than four of the last answer's was given up.
- **Fix.** That rule is only for bulk that is not stored.
- **Test.** `one_slow_answer_ends_no_stored_message_early`.
