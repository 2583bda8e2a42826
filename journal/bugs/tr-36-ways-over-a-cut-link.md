# TR-36: One cut core link and one core without replicas stopped a revocation

- **Found by** an independent model tester of the fix for [TR-29](tr-29-two-dead-cores.md).
- **Showed as** a revoked host paying over the cores' second link for all of 25 s.
- **Cause.** A member held one way to each far end, all over the core's fastest link, and asked for new ones only every 10 minutes.
- **Fix.** It asks again a second after a link state blocks one. And each of the core's own segments comes with the spare that shares least with it, for a cut after the core's death.
- **Left.** Two cuts after that death can take both.
- **Cost.** Up to 16 stored ways for a member in place of 8, and one small question from each member whose way is cut.
- **Test.** `a_revocation_passes_a_dead_core_whatever_became_of_its_fastest_links`.
