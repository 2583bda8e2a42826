# FO-10: `lab run` passed runs whose own history showed a broken promise

- **Found by** an independent model tester.
- **Showed as** exit 0 for a run in which 91% of the outcomes were unknown. `lab check` also passed a flow that kept losing
  messages on a link that drops large packets, and one that did so on any link, if its receiver was paused 9 s later.
- **Cause.** Unknown outcomes were only counted. Time on a link was judged only for cuts and losses. And a stopped end or a
  missing path at any moment of a fault excused the flow for all of it.
- **Fix.** An unknown outcome breaks `busy_when_overloaded` unless a fault near it explains it: a link that has just failed, no
  path, or an end that is stopped or cut off. Every link that no longer counts as a path is timed. An excuse lasts as long as its
  cause and 5 s more, and the flow is judged before and after.
- **Tests.** `busy_when_overloaded_is_broken_by_an_unknown_that_no_fault_explains`,
  `failover_1s_is_broken_by_a_flow_that_returns_to_a_link_that_drops_large_packets` and
  `a_stopped_end_excuses_only_the_time_on_a_failed_link_that_is_near_it`. Three older tests had an unknown outcome with no
  fault before it. Their histories now have one, and their assertions are unchanged.
- **Left:** [KN-20](kn-20-checker-excuses.md).
