# FO-39: A busy flow can take a line that grew by 100 ms each way for a queue (open)

- **Found by** an independent model tester.
- **Shows as** up to 90% of 600 to 1,500 payments a second refused as busy, for the 30 s that were watched. It did in 5 of 9 runs, and in 1 of 5 of 0.2.
- **Cause,** guessed from reading. The first late answers carry half of the step, so the whole is never suspected.
- **Also seen, and worse than in 0.2.** A line that grows twice, or 5 s after a passing delay, holds payments up for 3 to 4.2 s, where it was 0.3 to 0.5 s. That comes from the fix of FO-34.
- **Fix.** None tried.
- **Test.** `repro/tools/fo39_*` is expected to fail, but often holds.
