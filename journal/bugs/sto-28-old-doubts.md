# STO-28: Old doubts kept lookups on a dead link

- **Found by** an independent model tester.
- **Showed as** a lookup of 6 s when one link failed soon after the other had dropped large packets.
- **Cause.** The fix of [STO-10](sto-10-large-packets-dropped.md) kept a link's whole count of doubts for 10 minutes, so
  the dead link stayed in favour until it had as many.
- **Fix.** Having been stuck is kept apart, is not counted, and weighs less than any silence.
- **Test.** `tests/system/lookups/test_old_doubts_keep_no_lookup_on_a_dead_link.py`.
