# FO-48, FO-49: Copies shared a link or router that a cached path avoided

- **Found by** an independent model tester, who also traced both. 0.2 has them too.
- **Showed as** delay. FO-48: both copies of 140 of 140 protected messages crossed one router or link, if the path that shared nothing was 60 or 140 ms slower.
  FO-49: a pause of the receiver's router delayed protected messages, and others took up to 1.5 s on round trips of over 400 ms.
- **Causes.** A protected message took the first path of a cover, which weighs what is shared against delay and relies on its further paths. And the sender knew no routers
  but its own: a transit network stands for its routers, which is no help where every path has that network.
- **Fix.** The protected copy takes the sound path that shares least. The routers of the receiver's network, and of any other that all paths cross, count as parts, by their entries' tags.
- **Result.** With real processes, protected messages take their spare's time, and the others 0.78 to 0.82 s on those round trips.
- **Cost.** A protected copy can take a far slower path. A failed link then delays the message more than a faster spare that shares a router would: 493 ms against 157 in one run.
  A protected peer's cover has up to one path more. Peers get other favourites among equally fast paths.
- **Left.** Such a router keeps copies apart, but is never blamed. So the best other path may cross it too, and what follows a cover's four packets takes a timeout more:
  580 ms at 10 payments a second and round trips of 210 ms, against 345 ms at 4 a second. To blame it would change the evidence on paths that no seeded trial has, and was not tried.
  Entries do not name the routers of a peering link. On a loaded machine, one run had the copy off its best spare for 2.5 s; that was not traced.
- **Tests.** `a_protected_copy_takes_the_path_that_shares_least_although_it_is_slower`, and those of `crates/endpoint/tests/engine/routers.rs`.
  `a_busy_flow_leaves_a_router_of_the_receiver_after_one_timeout` holds since [the new estimate](../link-health.md) blames such routers.
