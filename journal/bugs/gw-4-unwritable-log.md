# GW-4: The gateway aborted when it could not write its log

- **Found by** an independent model tester.
- **Showed as** SIGABRT when the application answered one 500.
- **Cause.** tracing-subscriber reports a failed write with `eprintln!`, which panics on the same stream, and a panic
  aborts.
- **Fix.** The log writer of [RT-2](rt-2-unwritable-log.md).
- **Test.** `tests/system/gateway_log/test_gateway_outlives_its_standard_error.py`.
