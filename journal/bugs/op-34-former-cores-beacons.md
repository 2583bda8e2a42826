# OP-34: A former core went on offering its own beacons

- **Found by** an independent model tester of the fix for [OP-25](op-25-demoted-core.md). 0.2 does the same.
- **Showed as** children that alarmed for up to 6 hours that their registration kept failing.
- **Cause.** Any member offered the beacons on its shelf, and only what is no longer offered counts as obsolete.
- **Fix.** Only a core offers them.
- **Test.** `tests/system/reloads/test_former_core_stops_offering_its_beacons.py`.
