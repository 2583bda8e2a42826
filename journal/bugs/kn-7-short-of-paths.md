# KN-7: Flows are short of paths (partly fixed)

- **Found by** the project's own records, and again by the checker's count of paths.
- **Showed as** 14 to 17 flows with 14 paths for good, on 30 members, after a cut and then new keys. Their hosts asked again every 4 s.
- **Causes.**
  - Answers said *refilling* while any segment under the old keys was left, and none that crosses a dead link is ever replaced. Routes do not widen meanwhile.
  - A route that a cut has hit makes do, so as to spare the servers. That went on after new keys had taken what its wider lookups had found.
- **Fix.** Segments over a dead link are not waited for, and new keys end the making do. The scenario then held this promise on two seeds.
- **Wrong guess.** The second cause alone: mending it changed nothing.
- **Cost.** Such routes make wider lookups after new keys.
- **Tests.** `a_dead_link_does_not_keep_routes_waiting_for_the_refill_after_new_keys`, `a_route_that_a_cut_has_hit_gets_its_wider_sets_back_after_new_keys`.
- **Still open.** The first record, 32 flows at time 0 of `flood.yaml`, has not repeated and is not traced. At full size the refill after new keys takes
  over 22 s ([KN-2](kn-2-new-keys-collapse.md)).
