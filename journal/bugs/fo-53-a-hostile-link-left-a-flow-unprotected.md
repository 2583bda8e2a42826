# FO-53: After one hostile link, a quiet flow's protected messages took one path

- **Found by** an independent model tester. The longer bar of [KN-1](kn-1-8-9-several-faults.md#a-router-that-dies-while-all-replicas-are-down) had made it last up to 10 s, from 3.
- **Showed as** messages on one path, although two sound and disjoint ones were cached. Nothing was lost.
- **Cause.** Once a path has fallen silent, all that have not answered since are barred, and a copy took no barred path. A quiet flow probes none until its next message.
- **Fix.** That bar is for a dead router's other links. So a protected copy may take an unheard path that shares no avoidable part with any that has lost a message.
- **Left.** While a link of the flow is reported down, the bar holds as before, for about 3 s if its link state comes. With all replicas down, a quiet flow had one path for 12 s.
- **Test.** `a_quiet_protected_flow_has_two_paths_again_after_a_hostile_link`.
