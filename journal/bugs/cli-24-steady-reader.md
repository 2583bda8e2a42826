# CLI-24: A slow reader lost what came before a reset

- **Found by** an independent model tester.
- **Showed as** 120 KB of 500 KB reaching a reader that paused 10 ms at a time. It is what CLI-17 left.
- **Cause.** The reading side's tunnel heeded the reset at once, and dropped its window and its socket's send queue.
- **Fix.** It resets the socket only when both are empty, or have not moved for a second.
- **Cost.** A reader that has stalled gets its reset a second later, and a slow one after the data.
- **Test.** `repro/tools/cli24_steady_reader_loses_what_came_before_a_reset.py`.
