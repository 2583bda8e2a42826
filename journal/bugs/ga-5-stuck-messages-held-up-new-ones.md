# GA-5 and GA-12: After a restart, old and new stored messages were in the wrong lines

- **Found by** a model tester.
- **Showed as** a new message waiting 164 s behind stuck ones, or overtaking 4,999 older ones.
- **Cause.** Whether a message got a line apart was guessed from the number of addresses in its record.
- **Fix.** A receiver has one line again. A message leaves it when its sweep waits for an arbiter whose instances have all failed, and joins it again when one answers.
- **Test.** `test_stuck_stored_messages_hold_up_no_new_one` and `test_restart_keeps_stored_messages_oldest_first`.

A first version let it join again only once every instance had voided it. One that answered "forgotten" then kept it out for good, in 4 of 600 seeded trials.
