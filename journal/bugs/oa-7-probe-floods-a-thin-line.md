# OA-7: `paths --probe` has payments refused on a thin line (open)

- **Found by** a model tester.
- **Showed as** 36 of 45 payments `not_sent` during a probe of 10 s at 256 kbit/s. All six sound paths were called lossy. At 10 Mbit/s all is well.
- **Cause.** By reading: the pace is fixed at 50 requests a second for each path and 400 in all, whatever the line.
- **Untried fix.** Keep to a small share of the first link's rate, and slow down when the round trip rises.
- **Test.** `health/test_probe_of_a_thin_line_refuses_no_payment.py` is expected to fail.
