# KN-1, KN-8, KN-9: Several faults at once can still break the second (open)

- **Found by** the project's own records.
- **Showed as** a flow on a hostile link for up to 1.9 s in `bad-day.yaml` (KN-1), and as breaks among three hostile links (KN-8) or dead routers (KN-9).
- **Fixed in part** by [shared evidence](../shared-evidence.md), [KN-10](kn-10-false-timeouts.md), [FO-22](fo-22-knocks-took-the-second.md),
  [FO-23](fo-23-a-dead-routers-other-links.md), [FO-30](fo-30-knocks-on-a-slowing-network.md), [FO-33](fo-33-a-spent-budget-stopped-searches.md) and the rules below.

- **Since then** [one joint estimate](../link-health.md) has replaced the rules below. The counts here are the old sender's, and `the_hardest_tangles_keep_the_promises` has the seeds that still break.

## Dead routers

Of 20,000 seeds from 4,000,000, 12 broke. Now 1 does, which misses only the simulator's bound. Mostly a search had found a path that works, and then lost it:

| Wrong rule | Now |
| --- | --- |
| A resend that was lost on a path already left began a new search, which forgot the answer | It is old news if it left before the search ended |
| What was under way on a silent path waited for its own timeout | It goes again when the search ends |
| A path that had answered came after those that still might | Unless it is barred, their costs decide |
| An answer on a path with any old loss meant that the peer had been away, and cleared the dead links | That path must have missed a packet in this search |
| Rival paths were sent eight probes each before any answer, which spent the budget for trials | Two |

- **Left.** Seeds 4012820, 2002869 and 2003340 keep the second, but miss the simulator's bound by up to 63 ms: a host's first sample counts its distance from
  a guess as noise, which widens its first RTOs. Leaving that out mended all three, but broke two tests of full lines, so it was dropped.

## Hostile links

Of 20,000 seeds from 4,000,000, 13 broke, 6 of them with a late message. Most have routers that batch for 30 ms, and round trips of 150 to 400 ms. Now 10 do, 2 of them late.
The 13 all pass, but any change to the sender moves the breaks to other seeds, and counts so small differ by chance: variants of these rules broke 9 to 16 of 10,000 runs with such routers.

| Wrong rule | Now |
| --- | --- |
| Each packet of a late bundle counted as a loss, and their one receipt took back one. Links were never acquitted | Packets that leave together count once, and a false timeout is taken back in full |
| A resend waited out its timeout on an unheard path after another had answered | If it is short of time, it goes again |
| A last try left out a barred path for blame that its unbarred links had just got, and covered 32 packets | Only its barred links count, and it covers 128 |
| Messages waited for a barred path's answer until a second after their resend | After they were submitted |

| Seeds that break | What happens | Could a sender have known? |
| --- | --- | --- |
| 4005286, 4019803 | The sound path shares a link with a failed one that other packets keep dying on, so the host convicts that link too. The flow prefers a barred path | Perhaps, from two answers of its own. The estimate weighs each link alone, and a joint one was not tried |
| 4016637 | The spare fails too. Every other path is barred, and the one that answers first crosses the link that loses 41% | Not in time, from two or three packets a path |
| 4009190 | The message and two resends are lost, on round trips of 300 ms | Not traced further |
| 4002812, 4003011, 4004025, 4007522, 4009192, 4017299 | Not traced | |

Of 1,000 `Noise` runs 13 break, as before: mostly a link that loses 25% is taken again. These rules were tried and not kept: a bar for the whole host from 80% with a cover that weighs each
shared link by its uses (23 of the 10,000), and no bar after a timeout that proved false (15 and 16, with more flows that return).

That is not a proof that no sender could do better. These were **tried and failed** earlier, on 3,000 or 6,000 runs with up to four hostile links and such routers, of which 18 and 27 broke without them:

| Rule | Broke, of 3,000; of 6,000 |
| --- | --- |
| Wait one more margin before moving to a barred path | 15; 32 to 35 with other rules. Fewer flows return, and more messages are late |
| Give a trial's probes a wider margin | 20; 41 with other rules |
| Copy every resend that is short of time | Not run; 30 with other rules |
| After a cut, weigh an answer against the estimate | 17. It mended `Crowd` seed 3000227, but three flows in 20,000 `Routers` runs went back to a dead link |

## Fresh seeds on the final sender

Seeds from 7,000,000 had never been run. At 5b1f4775, `cargo run --release -p tessa-endpoint --example trials -- 7000000 20000 KIND` gives the first two rows. The same seeds break at 3433570d, which the other rows and the traces are from.

| Kind | Seeds | Broke the second | Besides |
| --- | --- | --- | --- |
| `Tangle` | 20,000 | 10: one message took 1.25 s, and nine flows used a hostile link 1.1 to 4.4 s after a loss | |
| `Routers` | 20,000 | 0; the longest delay is 865 ms | 7013179 misses the simulator's bound by 2 ms |
| `Noise` | 2,000 | 30 | |
| `Crowd` | 2,000 | 0 | |

**For none of the ten could we show that no sender could have known.** The counts are what the sender had seen, since the first fault, when it broke the second.

| Seed | The path that it took | A sound path | Could it have known? |
| --- | --- | --- | --- |
| 7000299 | Had lost 3 of 9 | Had answered 8 of 8 | Yes |
| 7012168 | 6 of 41 | 39 of 39 | Yes |
| 7014516 | 3 of 12 | 27 of 27 | Yes |
| 7001803 | Its link had lost 19 of the host's 22 | 14 of 14 | Yes |
| 7001682 | 3 of 20 | 1 of 1. Its own estimate gave it no loss, but it had not answered in this search | Yes |
| 7009813 | Its link had lost 42 of the host's 55 | 2 of 2. Likewise, with an estimate of 3% against 61% | Yes |
| 7004865 | None of 3, but its link 15 of the host's 44 | 2 of 2 | Perhaps |
| 7005737 | 4 of 24 | 2 of 2, over a second before | Perhaps |
| 7004290 | 3 of 4 | Never probed. Its links had lost much on other paths | Only by a probe, for which it had a second |
| 7013710, the late one | A stray loss moved it to an untried path that was dead. Both resends crossed a link that spoils 22% | Had answered by the second resend, as had the one taken | Not which of the two, but it could have sent on both |

In the first four, the estimate blames a sound path's links for what hostile ones lost, since it weighs each link alone. No fix was tried.

## A link that delays many flows

Of 6,000 `Crowd` runs from 4,000,000, 18 broke, 12 of them with a late message. Now none does.

| Wrong rule | Now |
| --- | --- |
| Late answers swamped the host whatever they had crossed, and a swamped peer stays on its path (seeds 4000878, 4000694) | If nearly all have a part in common, a peer that can avoid it is not held. The probes of trials add nothing. That replaces three rules: by first link, by a faster answer, and the host's own test for overload |
| A path counted as unheard since a cut once its answer was a second old, so a lossy one in use came first (seed 3000227) | An answer since the cut counts, however old |
| A path that was convicted as too slow ranked as clear if it had no suspect link (seed 4003424) | Conviction comes first |

Allowing only three late packets elsewhere left 5 of 3,000: a few stray timeouts hid a link that had caused 150.

## At full size

One run each on 32 cores, with tracing added to 5bf11d5. Its rule after a cut was the last one above. No outcome was unknown.

| `bad-day.yaml` | Longest delay, ms | `failover_1s` |
| --- | --- | --- |
| Seeds 3, 4 and 6 | 864, 708, 720 | Held |
| Seeds 1 and 2 | 2,361 and 1,780 | Broken once each, at the paused router |
| Seed 5 | 726 | Broken once: a flow used the killed router's link 2.8 s after a loss. Not traced, but it is what that rule did in the simulator |

The two late flows are one member's. Neither had a cached path that worked: none answered the search. The directory twice added paths that
failed too, and gave one that worked after 2.2 and 1.5 s.

**Why they had none.** The control plane's simulator, with the 62,231 routes of seed 1, finds no route that one router can strand. After a cut of the second busiest core link, which is
what the scenario does 11 s before, it finds 6, one of them at the fourth busiest router. Such a route had its spare looked up only after 10 to 30 s. It now asks at once, unless
an end needs that part to reach a core. That costs 330 more lookups in the whole network. After 3 s no route depends on a core router, and two still depend on one of their sender's own; why was not traced.

**`bad-day.yaml` has not been run with these changes,** so that cause is likely and not proved, and seed 5 is still not traced. A sender still names only the links of lost
messages to the directory. Naming those of lost probes too was not tried.

## A router that dies while all replicas are down

On 907f4dc, seeds 1 and 5 broke once each at the last event: one flow used a link of the killed router 4.3 and 3.4 s after the fault. All replicas are down until 3 s after it.

- **Likely cause,** from reading and the simulator. Paths that have not answered since a cut were barred for 3 s, by when link states should have come. With a notice, the bar
  lasted until the first link's state came, although the router's other links are signed by other members. A stray timeout then sent a message to one of those.
- **Fix.** The bar lasts until 3 s after the first link state. With none it lasts 10 s, after a silence as after a notice.
- **Cost.** A second failure in that time takes a round trip more. On 4,500 seeds of five kinds, the same 4 break as before, and the longest delay grew by 7 ms.
- **Test.** `a_flow_keeps_off_a_dead_routers_other_link_although_link_states_come_late`.

## Tests

`no_message_is_late_among_three_dead_routers`, `no_message_is_late_behind_a_link_that_delays_many_flows`, `no_quiet_flow_stays_on_a_second_hostile_link`,
  `a_route_that_is_left_with_one_core_link_soon_has_another`, `no_flow_returns_to_one_of_three_dead_routers`, `hard_seeds_keep_the_promises`. Expected to fail: `no_message_is_late_among_three_hostile_links`, `no_flow_returns_to_one_of_several_hostile_links`,
  `three_dead_routers_never_cost_more_than_the_ladders_bound`, `a_hostile_link_is_left_in_time_while_all_links_lose_a_little`.
