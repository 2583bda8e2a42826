# GW-15: /health said ok while the audit disk hung

- **Found by** an independent model tester.
- **Showed as** 12 s of 503s with /health at 200.
- **Cause.** Trouble was noted only when a write returned.
- **Fix.** The writer notes when each system call begins, and the verdict is worked out when it is asked for. After 2 s that
  is an alarm, and a message is refused once the stall has lasted half its timeout. A full backlog is an alarm too.
- **Test.** `a_disk_that_hangs_raises_an_alarm_and_holds_no_message_until_its_deadline`.
- **Since 0.3.** The log has taken the audit file's place. The test is `tests/system/gateway_log/test_slow_or_hung_disk_holds_nobody_up.py`, on real processes.
