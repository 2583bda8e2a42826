# STO-71: Refusals turned final and false as a core came back

- **Found by** an independent model tester, in the fix of [STO-56](sto-56-transit-core-with-a-wrong-clock.md).
- **Showed as** waiting payments that were refused by policy within half a second of a paused core's return, a moment before their path came.
- **Cause.** The child left the link out of its account, since the core's old record listed it as down. So it never said that it was unfed, and only the core's silence held refusals back.
- **Fix.** A neighbour's "down" excuses it only while it takes calls. Likewise, a child is expected to report whatever its own record lists.
- **Test.** `tests/system/lookups/test_no_refusal_is_final_as_a_core_returns.py`. A simulator test of the same case passed without the fix, and was not kept.
