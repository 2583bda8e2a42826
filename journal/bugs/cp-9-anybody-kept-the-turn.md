# CP-9: Any machine could keep the turn

- **Found by** a model tester.
- **Showed as** a command that failed after 30 s.
- **Cause.** A turn needed no proof.
- **Fix.** A claim is signed by a key that could make the change.
- **Test.** `tests/system/names/test_machine_without_a_key_holds_up_no_change.py`.
