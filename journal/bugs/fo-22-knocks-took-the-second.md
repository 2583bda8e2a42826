# FO-22: Knocks took the failover's second, and most on a busy machine

- **Found by** the project's own runs at full size.
- **Showed as** payments of 400 to 930 ms with no fault in `peak-cut.yaml --rate 500000`, where release 0.2 took 190 to 290.
  With knocks switched off, and nothing else, the figures were those of 0.2. The fix of MSG-7 had caused it.
- **Cause.** A knock makes one crossing three, also where the second has no room for that. And from an RTO of 250 ms
  every knock was full, so a machine got more probes as it grew slower.
- **Fix.** A message knocks only if the ladder's last rung still ends within the second, if its path has been reported down and the first
  does, or if it has a reserve. The longest delay of that run fell from 933 to 529 ms, and its knocks from 148,000 to 48,000.
- **Cost.** It undoes MSG-7 for long paths that lose all goodbyes without a report. Nothing but a round trip could tell
  such a path from one whose receiver still runs, and the brief's second ranks higher.
- **Later.** It also undid it from about 350 ms with a report. Such a peer's idle sessions are now probed when the report comes, on the new path, which
  delays no message and gives a goodbye a way that works. That takes the budget for trials, and a host that is not unsteady.
- **Left.** Without a report, only probing idle sessions would tell, and [idle hosts are silent](fo-14-idle-probes.md).
- **Tests.** `a_quiet_flow_on_a_very_long_path_knocks_once_that_has_been_reported_down`, `a_quiet_flow_on_a_long_path_has_its_second_whenever_the_cut_comes`,
  `a_quiet_flow_on_a_long_path_knocks_once_that_has_been_reported_down`.
  `a_planned_stop_behind_a_long_and_hostile_path_leaves_nothing_unknown` is expected to fail.
