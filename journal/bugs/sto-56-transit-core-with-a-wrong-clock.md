# STO-56: A refusal is final and false behind a transit core with a wrong clock (open)

- **Found by** an independent model tester, who tried the fix of STO-50. Release 0.2 has it too.
- **Shows as** "the policy forbids every path" while all of that core's replicas are 60 s off.
- **Cause,** from reading. It passes on no beacon, but still reports as if it did.
- **Not tried yet.** Report as unfed while the clock is in doubt.
- **Test.** `repro/run STO-56`, expected to fail.
