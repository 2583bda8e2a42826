# CO-3: A lossy carrier that claimed a queue was never left

- **Found by** an independent model tester.
- **Showed as** 100 of 100 payments on a carrier that dropped half, 10 s after it began.
- **Cause.** A loss at a reported queue blamed no link, for as long as reports came.
- **Tried, and taken back.** A heavy loss that had lasted for 0.7 s was no longer excused. It failed 3 runs of 48: a flow that had left sooner, for the claimed delay, returned after one probe.
  And another model tester showed that two lines which really were full then carried half as much, with false alarms (WS-6).
- **Fix.** Such losses still blame no link. But they are a [debt](../debts.md) of their path, which costs it 0.125 s and must be paid before a flow returns.
- **Left.** A flow stays if its spare is slower by more than that. A sparse one takes seconds to run up the debt (WS-5).
- **Test.** The second in `tests/system/failover/test_false_notices_hold_no_flow_on_a_lossy_carrier.py`.
