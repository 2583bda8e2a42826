# WT-8, WT-9, WT-10: Three guards that misjudged a folder

- **Found by** an independent model tester of the fixes for [AD-3](ad-3-grant-from-a-restored-folder.md) and [AD-19](ad-19-second-ca-enrolled-a-stranger.md).

| | Showed as | Cause | Fix |
| --- | --- | --- | --- |
| WT-8 | After a grant from a replica's folder the member's own was "behind", and `catch-up` deleted the former forwarding key | The shared guard took a missing key for a dropped one, but replicas never get it | Only an export, which hands out secrets, records that |
| WT-9 | A stranger paid as the bank | `approve` believed a replica that had started cut off on an empty disk | Replicas count only if they know another member |
| WT-10 | A host did not start although the lost edit was repeated | It compared only the files' last editions, and a further edit had followed | The note has each act's edition |

- **Cost.** `approve` asks the replicas once more for a member that is new to it.
- **Test.** `test_grant_from_a_replicas_folder_is_no_act.py`, `test_cut_off_ca_approves_no_stranger.py` and `test_host_takes_a_repeated_edit_beside_a_new_one.py`, which all failed before.
