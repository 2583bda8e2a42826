# OP-25: The children of a former core could look nothing up

- **Found by** an independent model tester.
- **Showed as** busy lookups for hours at a member that still had a link to a real core.
- **Cause.** It kept the up segment that started at the former core, and went on asking that one.
- **Fix.** Lookups and reports pass over origins that the TRC does not name. Beaconing withdraws such a segment once it is
  no longer offered, so that it is not registered in vain either.
- **Cost.** None.
- **Test.** `tests/system/reloads/test_children_of_a_former_core_get_paths.py`.
