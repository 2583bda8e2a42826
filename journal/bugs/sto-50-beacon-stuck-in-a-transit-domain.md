# STO-50: A refusal was final while a beacon was stuck at a transit domain's core

- **Found by** an independent model tester, in the fix of [KN-12](kn-12-final-and-false.md).
- **Showed as** a final "the policy forbids every path", with every link of the permitted way up.
- **Cause.** The dead core's neighbours still held its own beacon, so neither was unfed, and it was on no segment of the three sets.
- **Fix.** A core marks its core sets while any core that it has a way to has no fresh report, or is unfed. Servers pass the mark on.
- **Cost.** While any core has routers but no replica, a message that its policy forbids waits out its timeout.
- **Test.** `no_refusal_is_final_while_a_beacon_is_stuck_at_a_core_of_a_transit_domain`.
