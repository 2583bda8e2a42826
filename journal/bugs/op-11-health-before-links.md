# OP-11: A router's /health said ok before its links were up

- **Found by** an independent model tester.
- **Showed as** 164 of 947 messages not sent or unknown in a rolling restart that waited for ok.
- **Cause.** Only a link that was down raised an alarm, and a new one is "unknown" for 3 s.
- **Fix.** Every link and sibling that is not up raises one.
- **Test.** `tests/system/health/test_rolling_restart_on_health_loses_nothing.py`.
