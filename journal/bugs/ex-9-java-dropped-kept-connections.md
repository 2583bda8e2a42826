# EX-9: A burst to the Java receiver left payments to the operator

- **Found by** an independent model tester.
- **Showed as** 7 of 1,500 payments `unknown`, without `--ledger`.
- **Cause.** The JDK's server closes a kept connection without notice once 200 are idle.
- **Fix.** The example lifts that limit.
- **Test.** The tester's script: none of 15,000 now. That is a race under 500 clients. `examples/test_receiver_keeps_idle_connections.py` has its cause, with no race: it uses each of 300 idle connections again.
