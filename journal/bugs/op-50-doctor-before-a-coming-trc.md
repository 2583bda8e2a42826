# OP-50: `doctor` called a sound certificate short just before a coming TRC

- **Found by** an independent model tester of the fix for [TR-50](tr-50-trc-ahead-of-its-start.md).
- **Showed as** "cannot sign new segments" in the last 337 s before a TRC with no grace started. Payments went on.
- **Cause.** That fix changed the time that the alarm goes by, but not the metric that `doctor` reads.
- **Fix.** The alarm, the metric and `/status` have one time.
- **Cost.** Until such a TRC starts, the metric does not count down to it.
- **Test.** `tests/system/health/test_doctor_calls_no_certificate_short_before_a_new_trc.py`, which failed without the fix.
