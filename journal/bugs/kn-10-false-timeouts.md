# KN-10: False timeouts and spent budgets delayed failover

- **Found by** the project's own records.
- **Showed as** messages late by up to 1.1 s in the new `Crowd` trials, always beside a link that delays; and as
  [FO-4](fo-4-dead-receiver.md) and [FO-7](fo-7-old-search.md).
- **Cause.** A link that delays answers everything in the end. Each such answer counted as a false timeout, so one link
  made its host add up to 2 s to every RTO, and stop moving its peers.
- **Fix.** An answer that a later packet on another path has beaten by 250 ms says nothing of the host. A host most of
  whose answers are late on all paths still waits longer, as it must.
- **Later** [another rule](kn-1-8-9-several-faults.md#a-link-that-delays-many-flows) took its place.
- **Test.** `a_link_that_delays_many_flows_does_not_make_the_host_slow_to_notice_a_cut`: 440 ms before.
