# KC-5: An added address waited for a name that led nowhere

- **Found by** a model tester.
- **Showed as** a stored message that was never offered to the working address which a repeat had given, once its service was removed.
- **Cause.** A name that does not resolve held up the whole round.
- **Fix.** It holds up only its own instances.
- **Test.** `names/test_address_frees_a_stored_message_from_its_name.py`, which failed before.
