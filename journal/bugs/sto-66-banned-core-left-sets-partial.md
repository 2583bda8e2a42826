# STO-66: While a core was banned, its domain's sets stayed partial

- **Found by** an independent model tester. Release 0.2 has it too.
- **Showed as** partial answers, and refusals that never became final, for members that had nothing to do with that core.
- **Cause.** Every core that the TRC names was a source, and a banned one is out of reach.
- **Fix.** A banned core is no source and no gatherer. It has signed every segment that it holds, so its part is known to be empty.
- **Test.** `tests/system/lookups/test_banned_core_leaves_answers_whole.py`.
