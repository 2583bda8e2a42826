# FO-44: A queue that passed for a longer line let a whole backlog loose

- **Found by** an independent model tester, who also traced it and proposed the fix. 0.2 is far worse.
- **Showed as** 5 to 17% unknown for as long as watched, in waves of about 1,500. Four hosts each offered 400 payments a second to 2 Mbit/s, behind a queue of 2.5 s.
- **Cause.** The sudden onset stayed suspected as a step, so the standing queue was believed once it had held steady. A second later the window was reopened to 100 Mbit/s
  over that round trip: from 77 KB to 6.7 MB. The overflow took the step back and suspected it again.
- **Fix.** Believed steps count as a queue where a window is reopened. It has to grow into them.
- **Result.** With real processes, 15 to 52 of 105,600 were unknown, where up to 8,272 had been. In the simulator, 11 such overloads leave 1 unknown after their first 15 s, where they left 4,989.
- **Cost.** After a line has grown, a burst needs some round trips more. In the simulator, payments took up to 0.28 s longer. In one real run, batches of 250 had 294 refused at a second growth.
  For large batches it was far worse, which is [FO-50](fo-50-a-batch-on-a-line-that-had-grown.md).
- **Test.** `a_queue_that_passes_for_a_longer_line_lets_no_backlog_loose`.
