# FO-23: A flow that had left a dead router later sent over its other links

- **Found by** the project's own runs at full size.
- **Showed as** one or two flows in a run of `bad-day.yaml` or `peak-cut.yaml` that used the failed links 2 to 5.6 s after their first loss.
- **Cause.** Links fail together, so a silent path bars the unheard ones for 3 s. But link states take up to 5 s, or as long as the replicas
  are down. And a message that a notice had rescued might be answered after all, so that nothing was barred. A later timeout,
  mostly a false one, then sent it or its copies to the router's other links.
- **Fix.** The report itself bars unheard paths, until its link state comes. After a mere timeout, messages wait for such a path's answer.
- **Cost.** A second failure in that time, of 10 s at most, takes a round trip more.
- **Test.** `a_flow_keeps_off_a_dead_routers_other_link_until_the_link_states_have_come`.
