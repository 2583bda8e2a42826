# KE-1: A flow under a policy stalled on its one kept path

- **Found by** an independent model tester.
- **Showed as** every payment `not_sent` for as long as a carrier's LAN was broken, though the policy allowed a sound way that no member kept.
- **Cause.** A route used the map only if its policy rejected every kept path. One that carried nothing, and was not signed down, still counted.
- **Fix.** A sender's second plea for more paths also turns to the map, if the route has a policy and under 20 paths. It keeps those ways as spares for as long as it has so few. That missed [LC-1](lc-1-many-kept-paths-over-one-link.md).
- **Cost.** Such a host also follows the map after a peer has only been away.
- **A wrong guess.** I took the search's pace to be right as it was. A route with a path searches once a second, and its first search met an empty map.
- **Test.** `a_way_is_signed_if_the_only_kept_one_carries_nothing`.
