# P-82: With no POSIX timer to be had, every payment was unknown

- **Found by** an independent model tester.
- **Showed as** three unknown outcomes, no delivery and `/health` at 200, under `ulimit -i 0`.
- **Cause.** Each write to the application is guarded by a timer. The kernel's error for that is EAGAIN, which was taken for a full socket, so the write was waited for until the sender had stopped listening.
- **Fix.** It counts as "not taken", and raises an alarm that names the limit. No other timer can interrupt one thread by the boot clock, so it cannot do without.
- **Test.** `tests/system/deadlines/test_gateway_without_timers_delivers_or_refuses.py`, which fails on 0.3.
