# WN-5: A root holder on an empty disk forgot that it awaited a handover

- **Found by** a model tester of the fix for [OR-6](or-6-change-of-root-holders.md).
- **Showed as** a former owner paid after a partition, a ban and a lost disk.
- **Cause.** With no record of who was in charge, the present witnesses were.
- **Fix.** Unless a sibling or a witness has a record, it [waits for all former holders](nh-1-handovers-that-nobody-made.md). A whole file of an earlier release has no record either, and goes on as it did.
- **Cost.** If one of them is gone, a loss of all disks takes `--take-over` again.
- **Test.** `tests/system/names/test_new_root_holder_on_an_empty_disk_awaits_the_handover.py`.
