# FO-13: A flow stayed on a path that slowed down by steps

- **Found by** an independent model tester.
- **Showed as** a flow on 132 ms, beside a spare of 32 ms.
- **Cause.** The host learned the link's delay as its own batching, and assumed it of the spare too.
- **Fix.** Each time that the current path has slowed by a quarter and 30 ms, another is probed once. Delay that the
  other lacks counts against the path.
- **Test.** `a_flow_leaves_a_path_that_slows_down_by_steps_and_stays_away`.
