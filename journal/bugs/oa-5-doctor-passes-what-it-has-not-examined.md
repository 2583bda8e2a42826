# OA-5: `doctor` passes a member of which it has examined nothing (open)

- **Found by** a model tester.
- **Showed as** "No fault found", exit 0 and `"healthy": true` for a member whose only link was dead, in 4 runs of 4. Its processes had no metrics addresses.
- **Cause.** By reading: a process that was not read is a note, and notes count as healthy. `doctor` tries no lookup.
- **Untried fix.** Ask the replicas for a path, as a host does. Exit with 1 if that fails and no replica's pages could be read.
- **Test.** `health/test_doctor_passes_no_member_that_is_cut_off.py` is expected to fail.
