# KN-3: Replaced keys counted for 16 s on a starved network

- **Found by** the project's own records.
- **Showed as** `only_valid_segments` broken in four collapsed runs.
- **Cause.** A new TRC went from neighbour to neighbour, so each starved replica on the way added its delay.
- **Partly fixed.** A member now also gets it straight from its cores, and a core from far cores
  ([TR-2](tr-2-news-stopped-at-a-dead-parent.md)), so replicas in between no longer matter. A process that is not run, or whose
  cores are not, still cannot hear of it. Eight collapsed runs at full size have kept the promise since. It broke in two small runs that had
  the hosts of 93bb1d1, one of them with the far connections switched off.
- **The rest.** A host whose replicas are not run now [asks those of other members](../news-from-other-members.md). We had argued that no fix is possible, since a further
  source only moves the case to where that is not run either. That is true, and the case is far rarer there: one member's machines stall together, and a dozen members' do not.
- **Tests.** `new_roots_pass_a_parent_whose_replicas_do_not_run` and `new_roots_pass_a_core_whose_replicas_do_not_run`.
  `kn_3_a_host_whose_replicas_are_not_run_drops_its_old_paths_in_time` was expected to fail, and passes now.
