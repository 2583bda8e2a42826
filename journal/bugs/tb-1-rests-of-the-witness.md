# TB-1, TB-4, TB-6: Three holes in the first witness

A model tester found these within half an hour of [its merge](../a-witness-for-a-log.md), and showed each in every run.

| Id | Showed as | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| TB-1 | A copy was tried out, and then took its original's addresses. The original started, and paid a key that the copy had called `not_sent` | Only the start with `--new-id` decided whether a copy took over | So does its first `settle`, `resend` or DELETE for the former id | `test_copy_that_later_takes_the_address_replaces_its_original.py` |
| TB-4 | With one replica down, one old and one empty, a log that had gone back overwrote the evidence | A partial sync counted as a majority's | It is answered with `held`, and the gateway asks again | `test_replica_without_a_majority_clears_no_log.py` |
| TB-6 | A drill on a backup with a damaged `owner` stopped the live gateway | Addresses that were not known counted as the same | They count as others | `test_drill_without_an_owner_stops_no_live_gateway.py` |

- **Cost of TB-4's fix.** While one replica is dead and another has restarted since, a gateway that starts waits 3 s, and has no witness.
- **Left of TB-1.** Until that first act the original still starts.
