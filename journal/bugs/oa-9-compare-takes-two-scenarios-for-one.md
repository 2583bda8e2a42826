# OA-9: `lab compare` takes two scenarios for one (open)

- **Found by** a model tester.
- **Showed as** exit 0 and "0 worse" for runs with other loads, sizes, policies and cuts, in 3 runs of 3. It does say that the loads are unequal.
- **Cause.** By reading: it compares only counts, the duration, and the events' kinds and times.
- **Untried fix.** Put a digest of the scenario, less its seed and batching, into the report.
- **Test.** `workloads/test_compare_refuses_runs_of_another_load.py` is expected to fail.
