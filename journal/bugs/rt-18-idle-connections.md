# RT-18: Idle connections blocked /health

- **Found by** an independent model tester.
- **Showed as** an answer after 10 s behind ten connections that sent nothing.
- **Cause.** One connection was served at a time, with 1 s for its request.
- **Fix.** One thread polls up to 64, and one more closes the oldest.
- **Test.** `clients_that_say_nothing_hold_up_no_other`.
