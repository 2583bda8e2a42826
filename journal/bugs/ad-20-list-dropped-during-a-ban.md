# AD-20: Restarts during a ban dropped the member's services

- **Found by** a model tester.
- **Showed as** a retired instance that was paid after the lift.
- **Cause.** A start dropped each saved list whose key did not count at that moment.
- **Fix.** It is kept until it counts again.
- **Test.** `tests/system/names/test_services_outlast_restarts_during_a_ban.py`.
