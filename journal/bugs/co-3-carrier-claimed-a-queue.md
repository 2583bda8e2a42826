# CO-3: A lossy carrier that claimed a queue was never left

- **Found by** an independent model tester.
- **Showed as** 100 of 100 payments on a carrier that dropped half, 10 s after it began.
- **Cause.** A loss at a reported queue blamed no link, for as long as reports came.
- **Fix.** Such losses count for the path's [debt](../debts.md). A limit ends the losses of a real queue, so the report is no excuse once a heavy loss has lasted for 0.7 s.
  That alone failed 3 runs of 48 on a very busy machine. A flow that had left sooner, for the claimed delay, returned after one probe. So a return must pay that debt too.
- **Left.** Such a carrier is left after 0.8 to 1.2 s on that machine, so not always within the second.
- **Cost.** A line that others keep overfull is taken for a lossy one, which to its users it is.
- **Test.** The second in `tests/system/failover/test_false_notices_hold_no_flow_on_a_lossy_carrier.py`.
