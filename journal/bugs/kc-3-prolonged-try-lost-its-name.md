# KC-3: A message that was stored by name was paid to the BIC's former owner

- **Found by** a model tester.
- **Showed as** a payment 15 s after the move, if the request by name had met an open try by address.
- **Cause.** That try was prolonged with the request's deadline, and not its name.
- **Fix.** It takes the name too.
- **Test.** `names/test_later_try_by_name_follows_the_name.py`, which failed before.
