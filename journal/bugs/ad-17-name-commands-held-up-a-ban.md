# AD-17: Name commands held up a ban

- **Found by** a model tester.
- **Showed as** a ban that took 8 to 24 s.
- **Cause.** They waited for a silent replica with the folder locked.
- **Fix.** They stop at a majority.
- **Test.** `tests/system/names/test_name_command_holds_up_no_ban.py`.
