# GW-15: /health said ok while the audit disk hung

- **Found by** an independent model tester.
- **Showed as** 12 s of 503s with /health at 200.
- **Cause.** Trouble was noted only when a write returned.
- **Fix.** The writer notes when a write begins, and the verdict is worked out when it is asked for. After 2 s that is an
  alarm, and messages are refused at once. A full backlog is an alarm too.
- **Cost.** A disk whose syncs take over 2 s refuses some messages that a long timeout used to carry.
- **Test.** `a_disk_that_hangs_raises_an_alarm_and_holds_no_message_until_its_deadline`.
