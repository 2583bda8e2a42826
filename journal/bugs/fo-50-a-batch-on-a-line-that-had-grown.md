# FO-50: A batch on an empty line that had grown was refused or ended unknown

- **Found by** an independent model tester of [FO-44](fo-44-a-believed-queue-let-a-backlog-loose.md)'s fix, which had caused it.
- **Showed as** about 540 unknown and 1,450 refused of 4,000 payments, 12 s after the line had grown by 600 ms under a light flow.
- **Cause.** A believed step counted as a queue for good, so the window was never reopened. A light flow does not grow it either.
- **Fix.** The step counts as a queue only for 8 s after congestion has held that window back. FO-44's senders are held back again and again.
- **Result.** All 4,000 are paid in 0.7 s. FO-44's run still leaves only 12 to 43 of 105,600 unknown. In the simulator, 36 overloads leave 524 unknown after their first 15 s:
  484 with FO-44's fix alone, and 7,527 with neither.
- **Left.** A batch within that time still starts slowly. [FO-54](fo-54-a-pause-ended-the-doubt.md) made it 64 s.
- **Test.** `a_batch_leaves_at_once_on_an_empty_line_that_has_grown`.
- **Since mended** by [limits](../limits.md): no step is doubted for past congestion. The tests that were expected to fail now pass.
- **Since closed** by [one limit for each queue](../limits.md), which replaced the windows. The tests that were expected to fail now pass.
