# GW-27: A gateway declined every message whose timeout was over 24.8 days

- **Found by** an independent model tester, in the fix for GW-17.
- **Showed as** "not sent" for `tessa send --timeout 9999999`.
- **Cause.** TCP_USER_TIMEOUT is an int of milliseconds, and Linux refused the time left.
- **Fix.** It is clamped to that range.
- **Test.** `a_message_with_a_timeout_of_years_is_delivered`.
