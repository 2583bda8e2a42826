# GW-91: An overloaded application made every outcome unknown

- **Found by** an independent model tester.
- **Showed as** 1,697 of 1,800 outcomes unknown, though nearly all were booked, at 300 a second to an application that books 200. After one stall of 8 s at 70% load,
  repeats kept it so: 50 s later none was acknowledged, and 9,520 payments were unsettled.
- **Cause.** The gateway handed a payment over until its deadline, whatever answers had taken of late. A late answer was thrown away, and each repeat was booked anew.
- **Fix.** It [hands over only what can be answered in time](../handing-over-in-time.md). A late answer counts, and a repeat joins its key. The first case now has 1,800 of 1,800 acknowledged, with the help of an idle second instance.
- **Test.** `tests/system/gateway_load/test_overloaded_application_leaves_few_unknown.py`, `tests/system/gateway_load/test_payments_recover_from_a_stalled_application.py` and `tests/system/gateway_load/test_excess_is_refused_and_the_rest_booked.py`.
