# STO-39: An empty core set waited for a silent core

- **Found by** an independent model tester.
- **Showed as** "the path servers are busy" between two children of a running core, while the other core had no replica and the link between them was down.
- **Cause.** A server did without a silent source only if it had some segment. The running core rightly had none, and a host makes no path until all three sets have come.
- **Fix.** Any source's answer will do, even an empty one. The set is marked partial.
- **Test.** `a_silent_core_that_has_lost_the_other_stops_no_path_that_needs_no_core_segment`.
