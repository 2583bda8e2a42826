# GP-8: When three disks fill together, the group gives no outcomes (open)

- **Found by** a model tester.
- **Showed as** 507 for every GET of a paid key until there was room, in 3 runs of 3. It depends on which file meets the end first, and showed with 2 of 4 sizes of disk. A lone gateway answers.
- **Cause.** By reading: new keys are refused by the segment's reserve alone. The file `raft` has no reserve that admission heeds, and each checkpoint needs a whole new file.
- **Untried fix.** Refuse new keys once `raft` cannot reserve its slack, and go on appending if a checkpoint finds no room.
- **Test.** `groups/test_full_disks_still_give_outcomes.py` is expected to fail.
