# STO-22: A lone surviving replica kept a live link revoked

- **Found by** an independent model tester.
- **Showed as** a final "no path" after a dead router had come back, while two of its member's three replicas were dead.
  The fix of [STO-9](sto-9-split-member.md) caused it.
- **Cause.** A replica without a majority took back only links that a router had reported down to it as speaker. A dead
  router reports nothing.
- **Fix.** A link that was listed while the replica still had a majority may be taken back too: once, and only on its
  own router's word. If another link is in doubt it first waits 2 s, in which a neighbour sends any newer record.
- **Test.** `a_lone_survivor_takes_back_the_links_of_a_router_that_returns`.
