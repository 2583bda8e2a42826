# GW-7: SIGHUP was ignored while the gateway stopped

- **Found by** an independent model tester.
- **Showed as** two payments that crossed a network 2 s after it had been forbidden.
- **Cause.** One loop read all signals, and ended at SIGTERM.
- **Fix.** SIGHUP has a task that lives as long as the process, in the tunnel too. Signals are also caught before the audit
  log is replayed.
- **Test.** `a_new_policy_binds_a_gateway_that_is_stopping`.
