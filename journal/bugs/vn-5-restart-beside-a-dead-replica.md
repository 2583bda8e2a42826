# VN-5: A restart beside a dead replica blocks changes of names (open)

- **Found by** a model tester. 4f7809c1 allowed the change, and could lose a confirmed one for it ([CP-2](cp-2-empty-disk-voted.md)).
- **Shows as** a refusal after 5 s, which says to start the dead replica, on an empty disk if need be. Payments go on.
- **Why it stays.** The last change may have been confirmed by the restarted replica and the dead one alone, and the restarted one's disk may be from a backup. The two that run cannot tell that from a plain restart. A segment may be saved then, since it replaces only itself. A list replaces all of the member's services.
- **Not built.** Voting after reading another member loses a change that was made while the member's links were down. Noticing a restored file, as [a gateway does](../noticing-a-restore.md), misses a snapshot that is rolled back. Either would trade a refusal for a loss.
- **No rule of voting can mend it.** Let the first replica be cut off for as long as the second's restart takes, while that confirms a change with the third, and is rolled back. Both survivors then hold just what they would after a plain restart. Only a dearer confirmation helps, and we built none of these:

| Option | Price |
| --- | --- |
| A replica confirms nothing without a sibling that it has heard in the last seconds | Changes stall after each crash, and a reboot still blocks them |
| A change that one replica lacks must also reach the root holders | None while they are away too, and no help to the only holder |
| Lists merge by service | Replicas sign lists that no operator has said, which [AD-5](ad-5-runbook-signed-a-thiefs-word.md) ended |

- **Test.** `tests/system/names/test_names_change_after_a_restart_beside_a_dead_replica.py`, expected to fail.
