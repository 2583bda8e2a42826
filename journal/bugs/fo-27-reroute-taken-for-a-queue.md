# FO-27: A line that came back longer was taken for a queue for good

- **Found by** an independent model tester.
- **Showed as** 55 to 80% of payments refused as busy, for as long as watched, after a line lost all for 0.5 s and was then 150 ms longer each way.
- **Cause.** Only its first answer could show that a step in the delay was a longer way, and a loss before it said no. The window then
  held the sender back, which also kept a steady delay from being tolerated.
- **Fix.** A path remembers a sudden step, and takes it for the way's own once it has held for a second with no loss. A queue would have drained or overflowed.
- **Not covered.** A way that grows by over 100 ms in small steps ([FO-39](fo-39-longer-line-under-a-busy-flow.md)).
- **Test.** `a_line_that_comes_back_longer_is_not_taken_for_a_queue`.
