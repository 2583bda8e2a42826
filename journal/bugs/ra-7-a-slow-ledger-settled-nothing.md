# RA-7: With a ledger that takes over 4 s, a booked key stayed `unknown`

- **Found by** a model tester.
- **Showed as** `unknown` after 40 s, though the ledger answered each DELETE.
- **Cause.** A void waits 4 s. The late verdict was logged, but the next void asked the ledger again.
- **Fix.** The record answers a void of the same try, and one that names no message.
- **Test.** `outcomes/test_slow_ledger_settles_a_booked_key.py`.
