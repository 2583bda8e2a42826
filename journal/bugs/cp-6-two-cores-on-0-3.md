# CP-6: Names did not pass two cores on 0.3

- **Found by** a model tester.
- **Showed as** 20 of 20 payments to the former owner.
- **Cause.** Names rode only on connections that existed for other reasons.
- **Fix.** [A name counts only on fresh word](../names-across-partitions.md#fresh-word-in-place-of-a-list-of-outages), and a replica dials the witnesses when that runs low.
- **Test.** `tests/system/upgrades/test_names_pass_two_cores_on_the_last_release.py`, now with the last release.
