# FO-12: A flow never returned to its fastest path, and its idle host kept probing

- **Found by** an independent model tester.
- **Showed as** a flow on a path of 52 ms, 25 s after one of 12 ms was repaired and cleared by another peer.
- **Cause.** The path had to answer a packet of the lost size, but its probes were small once the loss was dropped. Each
  passed trial started the next.
- **Fix.** Such a path is probed at the size that it has to answer. A peer with no message for 3 s runs no trial.
- **Test.** `a_flow_returns_to_a_link_that_another_has_cleared_and_then_the_host_is_silent`.
