# KY-1, KY-1b: `gateway settle` said `not_sent` without voiding anything

- **Found by** a model tester.
- **Showed as** exit 0, and then a booking of the same try. With a ledger, `not_sent` for a payment that may have been booked.
- **Cause.** A key between two offers was taken for final, and a repeat's "not taken" replaced the earlier POST's doubt.
- **Fix.** For such a key the command writes a void, or refuses if a ledger decides. A repeat leaves the doubt.
- **Test.** `outcomes/test_operators_not_sent_ends_a_stored_message.py`, and the operator in `settle/trials/edges.rs`.
