# FO-41, STO-77: Routes ignored a repaired link over which no segment was left

- **Found by** two independent model testers. FO-41 was new since 0.2, and is likely the audit's late message after new keys.
- **Showed as** hosts with no spare for minutes after a repair, if the link had been down during new keys, or its member banned. One paused router then stalled
  6 to 8 of 8 hosts whose replica was dead. And as routes that stayed at 15 paths after the repair of a link that they had never had (STO-77).
- **Cause.** A link's return concerned only the routes whose last answer had been reduced by a dead link. With no segment over it, nothing is.
- **Fix.** A route remembers the links that it has lost. If one returns that none of its paths crosses, it asks after about 5 s, and [again](fo-45-repaired-link-forgotten.md) if that was too soon.
  A route that is short of paths asks within 30 s of any repair, and every route after a ban's lifting.
- **Cost.** Those lookups. The repair of a link whose paths are still held costs none.
- **Tests.** `directory/tests/repairs.rs`.
- **Later.** A route that had 20 paths and had never had the link found it only at its next refresh. Now it asks once, within 30 s, if it was looked up while the link was down
  and its paths visit a member at either end. Treating such a link as lost was simpler, but would cost twenty lookups for each link of a core that serves the route nothing.
- **The rest.** A link between two members that none of a route's paths visit still waited for the refresh. Now every route that was looked up while a link was down asks once after its repair,
  unless no path could cross it: it is below the cores of a third domain. After a long outage that is one lookup for each route, within 30 s and at the lowest need.
  Test: `a_route_looks_for_a_repaired_link_between_members_that_it_does_not_visit`, which was the expected failure.
