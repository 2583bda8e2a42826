# P-82: With no POSIX timer to be had, every payment was unknown

- **Found by** an independent model tester.
- **Showed as** three unknown outcomes, no delivery and `/health` at 200, under `ulimit -i 0`.
- **Cause.** Each write to the application is guarded by a timer. Failing to make one counted as a write that may have happened.
- **Fix.** It counts as "not taken", and raises an alarm that names the limit.
- **Test.** `repro/run P-82`, which fails on 0.3.
