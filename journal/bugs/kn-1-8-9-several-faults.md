# KN-1, KN-8, KN-9: Several faults at once can still break the second (open)

- **Found by** the project's own records.
- **Showed as** a flow on a hostile link for up to 1.9 s in `bad-day.yaml` (KN-1), and as breaks among three hostile links (KN-8) or dead routers (KN-9).
- **Fixed in part** by [shared evidence](../shared-evidence.md), [KN-10](kn-10-false-timeouts.md), [FO-22](fo-22-knocks-took-the-second.md),
  [FO-23](fo-23-a-dead-routers-other-links.md), [FO-30](fo-30-knocks-on-a-slowing-network.md), [FO-33](fo-33-a-spent-budget-stopped-searches.md) and the rules below.

## Dead routers

Of 20,000 seeds from 4,000,000, 12 broke. Now 2 do, and no message is late. Mostly a search had found a path that works, and then lost it:

| Wrong rule | Now |
| --- | --- |
| A resend that was lost on a path already left began a new search, which forgot the answer | It is old news if it left before the search ended |
| What was under way on a silent path waited for its own timeout | It goes again when the search ends |
| A path that had answered came after those that still might | Unless it is barred, their costs decide |
| An answer on a path with any old loss meant that the peer had been away, and cleared the dead links | That path must have missed a packet in this search |
| Rival paths were sent eight probes each before any answer, which spent the budget for trials | Two |

- **Left.** Seeds 4012820, 2002869 and 2003340 keep the second, but miss the simulator's bound by up to 63 ms: a host's first sample counts its distance from
  a guess as noise, which widens its first RTOs. Leaving that out mended all three, but broke two tests of full lines, so it was dropped.
  In seed 4016197 the estimate convicts every path, and a flow tries a dead one again.

## Hostile links

10 of 20,000 broke. Nine had routers that batch for 30 ms, with round trips of 150 to 400 ms. Of the runs with such routers 12 break now, mostly in other seeds, so nothing was gained.

| Seeds | What happened | Could a sender have known? |
| --- | --- | --- |
| 4000306, 4003125, 4008322, 4013330, 4019211 | The one good path had a burst of timeouts, and the flow fled to a barred one. They were false: no link of that path was hostile | Only by waiting, which a real loss cannot afford |
| 4000308, 4015564 | Its path was losing packets, every other was barred, and the estimate picked a hostile one | Not in time, from two or three packets a path |
| 4009781 | A lossy path that had answered was preferred to sound ones that had not been heard since a silence | Yes, but see below |
| 4008680 | The flow had no loss on the link that stood, and tried it 3 s later | No. The check counts any resend |
| 4003823 | A message was late. In it and its like, each try on a lossy path cost a timeout, and after 0.7 s its copies were barred | Not without breaking the other half of the promise |

That is not a proof that no sender could do better. These were **tried and failed,** on 3,000 or 6,000 runs with up to four hostile links and such routers, of which 18 and 27 broke without them:

| Rule | Broke, of 3,000; of 6,000 |
| --- | --- |
| Wait one more margin before moving to a barred path | 15; 32 to 35 with other rules. Fewer flows return, and more messages are late |
| Give a trial's probes a wider margin | 20; 41 with other rules |
| Copy every resend that is short of time | Not run; 30 with other rules |
| After a cut, weigh an answer against the estimate | 17. It mended `Crowd` seed 3000227, but three flows in 20,000 `Routers` runs went back to a dead link |

## A link that delays many flows

Of 6,000 `Crowd` runs from 4,000,000, 18 broke, 12 of them with a late message. With these two rules 1 did, and none was late.

| Wrong rule | Now |
| --- | --- |
| Late answers swamped the host whatever they had crossed, and a swamped peer stays on its path (seeds 4000878, 4000694) | If nearly all have a part in common, a peer that can avoid it is not held. The probes of trials add nothing. That replaces three rules: by first link, by a faster answer, and the host's own test for overload |
| A path counted as unheard since a cut once its answer was a second old, so a lossy one in use came first (seed 3000227) | An answer since the cut counts, however old |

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
an end needs that part to reach a core. None is left 3 s after the cut, for 300 more lookups in the whole network.

- **Tests:** `no_message_is_late_among_three_dead_routers`, `no_message_is_late_behind_a_link_that_delays_many_flows`, `no_quiet_flow_stays_on_a_second_hostile_link`,
  `a_route_that_is_left_with_one_core_link_soon_has_another`. Expected to fail: `no_message_is_late_among_three_hostile_links`, `no_flow_returns_to_one_of_several_hostile_links`,
  `no_flow_returns_to_one_of_three_dead_routers`, `three_dead_routers_never_cost_more_than_the_ladders_bound`.
