# When failures take every path of a route

## The problem

A route keeps 32 paths. The [audit](audit.md) saw three failures at once take all of them: flows waited 1 to 4 s
for a lookup, and one waited 12 s although the segments that its host had seen made a path. Promise 4
does not cover this, since no cached path was left. The sender waits all the same.

Lab runs beside other work could not tell a slow lookup from a starved replica. So
`cargo run --release -p tessa-lab --example stranded SCENARIO EPISODES` plays it in virtual time: real replicas and
directories, three core routers or four core links at once, and a model of the sender that learns of dead
links every 100 ms. The topologies and policies are the audit's, by seed, with 12 routes a host.

## What was tried

30 episodes on each of seeds 2006 and 5001, with an earlier sender model. Of 16,564 routes that still had a way,
92 had no path on it.

| Waited over | 300 ms | 1 s | 4 s | 10 s |
| --- | --- | --- | --- | --- |
| Lookups alone | 76 | 41 | 15 | 9 |
| First combine all held segments around the suspects (`84aa369`) | 20 | 16 | 6 | 0 |

That takes no server, and a partial answer no longer displaces the segments that it lacks.
For the rest, 40 episodes on each of seeds 2006, 2012 and 5003, with 31,846 routes:

| | No path | Over 300 ms | Over 1 s | Over 2 s |
| --- | --- | --- | --- | --- |
| `f123680` | 309 | 42 | 26 | 18 |
| With a turn to the next core after a partial answer | 309 | 42 | 26 | 18 |
| With that, and wide core sets if four cuts would take all paths | 177 | 42 | 26 | 18 |
| Neither, but a second core is asked after 300 ms of silence (`c19c966`) | 309 | 42 | 11 | 0 |
| That, and the wide sets (`ab73863`) | 177 | 42 | 14 | 0 |

We had read the traces as cores that were parted, each answering for its own side. Taking turns among them
changed nothing, and was dropped; it was a local patch. A second look showed most answers coming just after 2 s: the same
failures had cut the replica off from its nearest core, and its patience is 1.8 s.

Parted cores were real too: the audit later had a new sender wait its whole 5 s, because the nearest core of the far domain
could not reach the only one above the destination. Now a set that comes back empty and partial goes to another core. The turn is
for that set alone, and not at a start or after new keys, so other caches stay warm. The simulated sender gets its path after 3.5 s, where
we had hoped for under 3: each core first waits for the other.

The wide sets gain no time here, because the model knows at once which links are dead. A real sender on idle
links does not, and the audit's seed 5003 showed it: 18 late messages before, 3 with recombining, and none
in that episode on `654b641`. They are fetched only up to 64 members; we did not measure their cost at full size.

The real lab gains less. Seed 2012's topology, 15 such episodes 12 s apart, one run each, side by side on shared cores:

| | Episodes over 1 s | Worst | Late flows | Refused, unknown (flows with no way included) |
| --- | --- | --- | --- | --- |
| `90dda6e` | 5 | 4.9 s | 196 | 218, 719 |
| `ab73863` with `9b789e9` | 3 | 4.4 s | 157 | 382, 911 |

We did not trace those three, nor why more messages failed. [Later traces](several-failures.md#searching-every-path)
of such episodes found a cached path left for two late flows in five.

On `654b641` the audit once heard a final "no path" just as three routers' links were signed down, although a way
was left. We found [three ways to that](no-path.md#after-a-cut), a host that knows of more dead links than its server among them, and
cannot tell which it was.

## A dead router in every member of a domain

That takes three quarters of the domain's links, and many pairs have no way left. A profile showed signature
checks first, and the code gave two reasons why:

- A route with under 20 paths widened its lookup, step by step, to every core segment. But servers choose the usual
  few around the links that are down, and what was missing was nearly always a link at one end.
- Each further link state made every route without a path ask again, and start its back-off anew.

In the simulator (`domain` for EPISODES; 105 members, 80 routes a host), `f123680` took lookups from 5,674 to 3,837, the hosts'
checks from 74,156 to 20,554, and the replicas' from 110,256 to 54,035. The waits did not change.

The lab, with `lab topology --networks 105 --domains 3 --neighbours 25 --endpoints 6300`, 12,500 messages a second, and
`1-*/router-A` killed for 12 s. Eight cores of a quiet machine, three alternating runs. The later commit also has
the [new blame](blame.md), so the gain is not this change's alone.

| | `90dda6e` | `ab73863` |
| --- | --- | --- |
| Seconds above 7 cores after the kill | 7, 8, 5 | 5, 5, 4 |
| Replicas' signature checks, the start included | 469,000 to 476,000 | 361,000 to 380,000 |
| Flows over 1 s, of 25,329 | 543, 611, 491 | 239, 418, 218 |
| Lookups with no reply in 2 s | 0, 2, 1 | 2, 7, 0 |

**The storm is smaller, not gone**, and the routers' return fills the cores again for at least 3 s on both. Two runs at full size
shared their machine with compilers and say nothing of time. In the simulator 88 of 7,530 routes wait over 1 s, and
8 of them over 10 s. We suspect that no registered segment is left for them, and that they wait for beaconing, which
looks at link states after 0.2 to 3 s; we did not check. Untried: a shorter wait there for a member's own links, and
servers that fetch only the link states which their answers need.
