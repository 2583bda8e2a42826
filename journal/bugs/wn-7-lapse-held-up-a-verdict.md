# WN-7: A lapse of names held a verdict up until the timeout

- **Found by** a model tester, in the fix for RA-5, before any release had it.
- **Showed as** an acknowledgement after 30 s, of a payment that the application had answered after 8 s.
- **Cause.** A lapse withdraws the offer, so that nothing is resent without word. The try then waited for its name to offer again, and nobody listened for the reply.
- **Fix.** A try in doubt waits for 2 s, and then settles by a void, which needs no word.
- **Test.** `tests/system/names/test_lapse_holds_up_no_verdict.py`.
- **Cost.** One that had not arrived is then `not_sent`, unless it is stored, even if its name returns in time.
