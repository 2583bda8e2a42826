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
- The first record, 32 flows at time 0 of `flood.yaml`, has not repeated and is not traced.

## At full size

- **Causes.** After new keys a route made eight paths, and then waited a minute for its own paced lookup, although the host held segments for more.
  Members' up segments waited as long as the cores'. And a route that a cut had left short was not looked up for an hour.
- **Fix.** From 10 s on, routes make up their number from the segments at hand. Those still short ask five times as fast, and up segments are refilled first.
  After a cut, a short route asks within 30 s, and widens 30 s after that at most.
- **What failed.** Topping up from 5 s on, with no pause between routes: 26,432 and 330,187 were refused in the two scenarios below.
- **Cost.** More lookups in the minute after a cut. The paths that are made up add few ways round failures until the usual sets come.
- **Tests.** `after_new_keys_a_route_has_enough_paths_before_its_own_refill`, `a_route_that_a_cut_has_left_short_of_paths_makes_do_for_a_minute_at_most`.
- **Still open.** The rest waits for the cores' own refill, of 10 to 50 s ([KN-2](kn-2-new-keys-collapse.md)).
  `kn_7_routes_have_their_20_paths_again_22_s_after_new_keys_on_a_starved_machine` is expected to fail: 164 of 324 routes are short, and none if replicas are run on time.
  Refilling on demand was [weighed and not built](../emergency-rollover.md#not-built).

| Flows short at the end; refused. Seed 1, one run each, with [KN-4's wider margin](kn-4-late-replies.md) | Without | With |
| --- | --- | --- |
| `rollover.yaml` | 40,498; 1,840 | 114; 3 |
| `transit-rollover.yaml` | 47,203; 74,907 | 11,405; 45,558 |
