# GW-25: A rotation on a slow disk declined payments

- **Found by** an independent model tester, in the fix for GW-15.
- **Showed as** 71 of 160 payments with 15 s to spare declined at a SIGHUP, on a disk whose syncs took 0.6 s. A pause of the
  process did it too.
- **Cause.** The 2 s of a stall were timed over a whole commit, which can be four syncs, and every message gave up then.
- **Fix.** Each system call is timed. A message waits out a stall of up to half its time, and must see it twice, 0.1 s
  apart.
- **Test.** `a_disk_that_is_only_slow_refuses_no_message_that_has_the_time`.
- **Since 0.3.** The log has taken the audit file's place. The test is `tests/system/gateway_log/test_slow_or_hung_disk_holds_nobody_up.py`, on real processes.
