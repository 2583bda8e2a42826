# RT-30: A flow returned every time to a link that dropped payments in bursts

- **Found by** an independent model tester.
- **Showed as** losses in 10 of 10 bursts.
- **Cause.** A trial that passed ended the hold-down, so a return that failed a moment later cost the link nothing.
- **Fix.** Leaving a failing path within 10 s of a return counts as a failed trial.
- **A wrong guess.** The test still failed, and I blamed trials of other paths for ending the hold-down. It had run a client that was linked against the old library.
  The wider rule that I made for that broke a hard seed, and is taken back.
- **Tests.** `tests/system/failover/test_flow_does_not_return_at_once.py`, `a_flow_returns_ever_later_to_a_link_that_drops_in_bursts`.
