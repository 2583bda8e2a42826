# CP-4: One cut-off replica had a former owner paid

- **Found by** a model tester.
- **Showed as** about half of 20 payments to the former owner.
- **Cause.** A host took any replica's table as current.
- **Fix.** [A name counts only on fresh word](../names-across-partitions.md#fresh-word-in-place-of-a-list-of-outages), and that replica has none.
- **Test.** `tests/system/names/test_cut_off_replica_has_no_former_owner_paid.py`.
