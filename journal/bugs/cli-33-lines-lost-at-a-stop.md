# CLI-33: A stopped recv loses the lines that wait for its output (open)

- **Found by** an independent model tester.
- **Shows as** 376 of 1,000 files saved and acknowledged, with no line, after SIGTERM with a reader that had stalled for over 10 s. It exits with 2.
- **Cause,** from reading. The fix of CLI-30 lets lines wait in memory, and the stop gives up on them without a word.
- **Not tried yet.** Print them to standard error, as the gateway does with its audit lines.
- **Test.** `repro/run CLI-33`, expected to fail.
