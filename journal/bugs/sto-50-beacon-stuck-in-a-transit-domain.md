# STO-50: A refusal was final while a beacon was stuck at a transit domain's core

- **Found by** an independent model tester, in the fix of [KN-12](kn-12-final-and-false.md).
- **Showed as** a final "the policy forbids every path", with every link of the permitted way up.
- **Cause.** The dead core's neighbours still held its own beacon, so neither was unfed, and it was on no segment of the three sets.
- **Fix.** A core marks its core sets while any core that it has a way to has no fresh report, or is unfed. Servers pass the mark on.
- **Cost.** While any core has routers but no replica, a message waits out its timeout if its policy forbids every known way between the cores.
  At first every refusal waited. Now the host ignores the mark if one end has no allowed way to a core, since no core segment could help then.
- **The rest cannot be prompt and true.** Only a core's own replicas know all its links, and only they could sign a way through it. A network in which the silent
  core hides an allowed way differs from one in which it hides none only in its links, and in those of cores that are as silent or lie behind it. Short of
  every core publishing its links, which is a new protocol, no server can tell the two apart.
- **Test.** `no_refusal_is_final_while_a_beacon_is_stuck_at_a_core_of_a_transit_domain`, `a_core_without_replicas_delays_no_refusal_that_lies_below_the_cores`.
