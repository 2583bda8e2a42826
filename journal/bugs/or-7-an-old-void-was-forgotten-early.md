# OR-7: A key that 4f7809c1 had voided was forgotten after `--keep`, and paid

- **Found by** a model tester.
- **Showed as** `acknowledged` for a held-up POST, after a DELETE's `not_sent` and an upgrade.
- **Cause.** [LG-4](lg-4-a-delete-was-forgotten-early.md)'s fix rests on a time that old records lack.
- **Fix.** A log of version 1 forgets nothing for 7 days more after its upgrade, unless it is crowded. Picking the voids out would mean reading every segment, and would miss those with a far deadline.
- **Test.** `its_keys_are_kept_for_a_week_longer`, and `upgrades/test_void_by_the_last_release_outlasts_keep.py`.
- **Cost.** Such a log holds 12 days of keys once, within the same limit.
