# WL-6: A member's only link stayed out after its repair

- **Found by** a model tester, with the workload `sole-link-flaps`, in 3 runs of 18. It showed in 1 of 12 here.
- **Showed as** no message across that link for the last 15 s, and 2,236 refused.
- **Cause.** A parent ends its hold on a flapping link when the child calls over it. Only the replica that was called knew that, and a child keeps calling the one that last answered. The logs showed it: every hold ran in full in the bad run, and ended within 20 ms in a good one. I had first suspected a race between the call and the router's word.
- **Fix.** A replica's heartbeat names the links that are listed as down and over which it has been called. Earlier releases skip that field.
- **Test.** `a_childs_only_link_is_not_held_although_its_calls_reach_a_standby`.
