# STO-27: A core on a third side was never asked

- **Found by** an independent model tester.
- **Showed as** no path to a member below the farthest of five cores that two cuts had parted.
- **Cause.** The fix of [STO-1](sto-1-isolated-core.md) asked the three nearest cores that were lacking, though all were
  on one side.
- **Fix.** A core of which an asked one has reports is passed over for the next.
- **Test.** `tests/system/lookups/test_core_on_a_third_side_is_asked.py`.
