# STO-31: A silent member's old "down" of a peering link made a refusal final

- **Found by** a developer, looking for what was left of [KN-12](kn-12-final-and-false.md).
- **Showed as** "the policy forbids every path" although the peering link was up again. The replicas at one end had
  stopped, and could not say so.
- **Cause.** Servers [doubt such a record](old-down-passes-for-current.md) only for the links between hops.
- **Fix.** No refusal is final while a member on the up or down segments has no fresh report.
- **Test.** `a_peering_link_that_only_a_silent_member_lists_as_down_makes_no_refusal_final`.
