# LG-12, RA-12: A later deadline got 202, and the message ended at the old one

- **Found by** a model tester.
- **Showed as** `not_sent`, with the receiver back in time.
- **Cause.** A deadline under 60 s ahead waited in memory as a next try. A refused repeat was told the key's state.
- **Fix.** Any later deadline prolongs a stored message, with the body that it has. A repeat that cannot gets 507, or 500 if it is broken.
- **Test.** `a_later_deadline_that_is_near_prolongs_a_stored_message_through_a_restart`; `outcomes/test_refused_repeat_is_not_told_stored.py`.
- **A changed check.** The trials' judge now looks up which try a round belongs to, since any named deadline can have rounds.
