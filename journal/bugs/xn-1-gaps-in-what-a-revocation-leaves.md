# XN-1 to XN-3: Three gaps in what a revocation leaves of a member's services

- **Found by** an independent model tester of [the fix for WT-5](wt-5-a-later-move-ended-with-a-retired-key.md).

| | Showed as | Cause | Fix |
| --- | --- | --- | --- |
| XN-1 | The exported, former address paid, after a start on a new disk | Nobody passes on a list that has ended, so the replica knew of no move | One that has seen no list of its member waits for news of keys, and signs no list that is older than a revocation |
| XN-2 | A revoked key's move back to the exported address stayed | Replicas kept only the last list, so a later one wiped out the operator's | They also keep the last endorsed list, on disk, and fall back on that |
| XN-3 | The operator's move was lost, since another service was published from a replica's folder | The same | The same |

- **Left.** A replica that lacks the next key cannot check an endorsement, so a thief's false one displaces the operator's list. The fallback is then the exported list, as before.
- **Cost.** A second list on each replica's disk. If every replica's disk is new after a revocation, all services lead nowhere, with an alarm, until one is published again.
- **Test.** `test_revocation_leaves_only_the_operators_last_word.py`, both of whose cases failed before.
