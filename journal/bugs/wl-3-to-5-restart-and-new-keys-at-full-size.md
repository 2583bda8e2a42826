# WL-3, WL-4, WL-5: A restart of all replicas, or new keys, on one full machine (open)

- **Found by** a model tester, with `bad-day`, `rollover` and `transit-rollover`.
- **Showed as** lookups with no answer 5 s after all was calm, and as refused payments.
- **Cause.** 1,260 replicas do at once what each would do on a machine of its own: [start](../bad-day.md), or [take in new roots](../emergency-rollover.md).
- **Done.** Retries are [bounded](wl-2-load-changed-speakers.md). The report says how long the sending hosts of late messages and lookups waited for a processor, in sums. Replicas' and receivers' waits are not counted.
- **Not built.** Segments that are signed beforehand under the next keys: no root vouches for those yet, and the flood of the new root tips the machine by itself.
  Loading the log at full rank: it would take the processors from payments. Ending a `kill` only once its nodes are ready: that changes the test.
- **Tests.** Three workloads in `test_workloads_keep_their_promises.py`.
- **Since.** [A restart has less to do](../restart-by-cause.md), and its lookups came in time in one run. `bad-day` then held in three runs of three with none refused, one of them at 999.9 ms across a fault. [A later run](../release-0.5-figures.md#bad-day) had one flow return to a failed link, and its test excuses just that.
