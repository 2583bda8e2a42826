# FO-34: A few flows behind a deep queue left payments unknown

- **Found by** an independent model tester.
- **Showed as** 8 to 32% unknown in the first 10 s, and 5 to 10% later, from eight flows that offer 1.3 times what 2 Mbit/s carry, behind a queue of 2.5 s.
- **Causes.** The first guess, that eight allowances fill so thin a line, was the least of them.
  - To a flow with gaps, a growing queue is one sudden step after another. Each was taken for a longer way, and opened the window to megabytes.
  - A false timeout reached rung 2, which sets the window aside, so the whole backlog left.
  - A second with no answer counted as a second with no queue, and put the window back to 100 Mbit/s.
  - Congestion was forgotten between answers that came a second apart, so backlogs grew to 10 s and their messages left too late.
  - The allowance never fell under 32 KiB without loss.
- **Fix.** One type, `Baseline`, now has the rule for a longer way. Only a path's first step is believed at once. Any other must hold within 30 ms until packets
  are answered that left a second after it, and all are taken back if 250 ms more pile up. No new message passes the window of a queued path in a search,
  a path that was last seen queued does not reopen its window, congestion is remembered for as much longer as the queue is deep, and the allowance goes on falling with the queue.
- **Result,** in the simulator: eight flows leave none unknown, where 91 of 400 and then 44 of 800 were. At 2.6 times the capacity it is up to 9% at first, and under 1% later.
  With real processes on a busy machine, 14 runs of the tester's script left 0 to 2% unknown at first, and 0 to 3% later; one was over its limit of 2%.
- **Tried and failed.** Shrinking the allowance from 100 ms on throttled a flow whose delay was not its own doing (the test of [FO-30](fo-30-knocks-on-a-slowing-network.md)).
  One message at a time behind a deep queue made others wait until they left too late.
- **Cost.** Such a line is used to between half and nine tenths. A way that grows twice was taken for a queue for a second and two round trips, which [FO-39](fo-39-longer-line-under-a-busy-flow.md) mends for busy flows. Behind somebody else's queue of a second, a peer has 8 KiB in flight, where it had 32.
- **Test.** `few_flows_behind_a_deep_queue_are_told_not_sent`.
