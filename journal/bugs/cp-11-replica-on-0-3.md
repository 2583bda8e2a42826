# CP-11: A replica on 0.3 kept names from lapsing

- **Found by** a model tester.
- **Showed as** 10 of 10 payments to the former owner.
- **Cause.** Any replica's trust feed renewed them.
- **Fix.** [A name counts only on fresh word](../names-across-partitions.md#fresh-word-in-place-of-a-list-of-outages).
- **Test.** `tests/system/upgrades/test_name_moves_for_a_payer_whose_upgraded_replica_stops.py`, now with the last release.
