# RT-25: A stall, or 1% loss, sent payments where the receiver forbids

- **Found by** an independent model tester.
- **Showed as** 973 of 1,000 payments on the forbidden carrier under 1% loss, and all of them after a router's stop of 0.1 s.
- **Cause.** Two or three timeouts convicted the path, which ended the preference at once and for 10 s.
- **Fix.** [Every sign is only a doubt, and loss is measured](../keeping-to-shared-paths.md).
- **Cost.** When every shared path really fails, payments take a third to half of a second longer to leave them.
- **Tests.** `test_short_stall_sends_no_payment_astray.py` and `test_slight_loss_sends_no_payment_astray.py` in `tests/system/policy/`,
  `a_stall_is_no_reason_to_leave_the_last_preferred_path`, `slight_loss_is_no_reason_to_leave_the_last_preferred_path`. The first no longer waits for every path, as in RT-22.
