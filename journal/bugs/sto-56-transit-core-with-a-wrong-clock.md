# STO-56: A refusal was final and false behind a transit core with a wrong clock

- **Found by** an independent model tester, who tried the fix of STO-50. Release 0.2 has it too.
- **Showed as** "the policy forbids every path" while all of that core's replicas were 60 s off.
- **Cause.** A member counted as fed unless it lacked a segment. Old segments prove nothing about new beacons.
- **The same mistake elsewhere.** A core that came back from a long pause reported itself fed before it had reached its neighbours, and
  a refusal was final 2.8 s later. That showed when an older test paused the core after the network had settled, and not at its start.
- **Fix.** Being fed takes evidence (`links/fed.rs`): the reporting replica signs segments, is connected to each neighbour that feeds it,
  and has reported without a break for 2 s.
- **Cost.** Refusals that a member has a part in are not final for about 5 s after it changes its speaker.
- **Test.** `no_refusal_is_final_while_the_clocks_of_a_transit_core_are_wrong` and `..._stuck_at_a_core_between_two_other_domains`, which both failed without the fix.
