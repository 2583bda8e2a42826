# GW-12: A gateway's planned restart just after a cut left unknowns

- **Found by** an independent model tester.
- **Showed as** 504 for a POST that came between a gateway's stop and its successor's start.
- **Cause.** As for MSG-7, but within a second of the last receipt, when no knock would go.
- **Fix.** A closing endpoint keeps answering until the lease of [the knock](msg-7-goodbye-on-a-dead-path.md) has run
  out, and a failover after it, unless the sender has said farewell.
- **Cost.** Such a stop takes up to 4.5 s.
- **Test.** `a_planned_stop_just_after_a_cut_leaves_nothing_unknown`.
