# CO-9: A carrier that dropped all data and said "unknown session" was never left

- **Found by** an independent model tester.
- **Showed as** 160 of 160 payments sent there first.
- **Cause.** Timeouts in a session that is said to be unknown blame no path, and nothing made up for that when a welcome proved the refusal false.
- **Fix.** The refused packet then counts as lost on its path.
- **Test.** `tests/system/failover/test_false_refusals_hold_no_flow_on_a_dead_carrier.py`.
