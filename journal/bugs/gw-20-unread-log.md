# GW-20: A stalled reader of the log stopped all deliveries

- **Found by** an independent model tester.
- **Showed as** 504 for every payment after one logged line, while /health mostly said ok.
- **Cause.** Each line was written, with a blocking call, by the thread that logged it. Here that thread also ran the
  deliveries.
- **Fix.** The log writer of [RT-2](rt-2-unwritable-log.md).
- **Test.** `tests/system/gateway_log/test_stalled_reader_of_standard_error_stops_no_delivery.py`.
