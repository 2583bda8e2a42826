# CP-2: A replica with an empty disk voted on names

- **Found by** a model tester.
- **Showed as** a confirmed list that an older one overrode.
- **Cause.** A replica answered 5 s after its start, whatever it had read.
- **Fix.** It votes only once it has caught up, by the store's rule.
- **Test.** `tests/system/names/test_replica_on_an_empty_disk_has_no_vote.py`.
