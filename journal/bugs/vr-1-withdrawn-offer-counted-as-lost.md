# VR-1: A move left payments unknown that had never left

- **Found by** a model tester, in the fix for RC-3.
- **Showed as** 20 of 20 payments `unknown` after their BIC was moved away from a dead member, so that none could be paid to the new owner.
- **Cause.** An offer was withdrawn by dropping its future, which threw away the engine's verdict. The gateway had to take it for lost.
- **Fix.** `Endpoint::send_until` and `Courier::call_until` withdraw the message and then wait for that verdict. Only the engine knows whether the last byte had left.
- **Test.** `tests/system/names/test_move_leaves_no_unsent_payment_unknown.py`.
