# Replicas compare only what may differ

## The problem

Under `peak-cut` the 1,260 replicas took 2.4 to 3.7 of 32 cores, and 2 to 4 more just after a cut. The aim was under 1, calm or not. **It is missed:** they now take 1.9 when calm.

[The last count](calm-by-cause.md) went by function, and found a flat profile. This one went by wake-up: with [a patch](patches/wake-ups-by-cause.patch), each thread notes its processor time at every sleep, and what it read and sent.
All runs are `peak-cut` at 600,000 a second for 24 s, with the cut at 8 s and the repair at 16, on 32 cores, without link-time optimisation. **One run a build.** The notes cost about 0.1 cores, which all figures include.

## By cause

| Calm, with 200 lookups a second; cores | Before | After | What wakes them |
| --- | --- | --- | --- |
| The tick | 0.62 | 0.62 | A timer, each router's answer, each sibling's heartbeat, the acknowledgement of a report: 11 wake-ups a member and tick |
| **Cached sets compared with their sources** | 0.55 | 0.03 | 580 messages with questions a second, their answers, and a sync at each core |
| Reports to servers, and among cores | 0.36 | 0.36 | 700 questions a second, their answers and those answers' acknowledgements |
| **Syncs before lookups, and stores' comparisons** | 0.20 | 0.11 | |
| **Rounds with neighbours** | 0.30 | 0.25 | |
| The lookups themselves | 0.15 | 0.15 | |
| Sweeps, returning memory, hosts' calls, the rest | 0.4 | 0.4 | |
| All, in a second in which the lab reads no metrics | 2.4 to 2.7 | 1.8 to 2.1 | |
| Wake-ups a second: doors; workers | 11,900; 4,400 | 10,200; 1,800 | |

The rows are sums of the largest causes, and good to about 0.05. The lab's reading of all replicas' metrics costs 1.3 core-seconds each time, twice for each event.

## The rules

1. **A cached set is compared with its source only if that may differ.** Before, any use after 30 s asked, and so nearly every lookup did: 200 that the cache answered caused 580 messages with questions, all answered "unchanged".
   Now each core dates its *novelties*, by domain, and the dates travel with the reports. The latest date wins, so a server that has not listened misses none. A new link is still found as soon as before.
2. **A cut is no cause by itself.** A set that had lost one segment was asked for every 2 s, for as long as the link was down. Now it must have lost a spare or a quarter, as for a pool of beacons.
3. **Just after a cut, an answer keeps its segments.** Each pick depends on those before it, so the loss of a few changed most, and a replica and its host each checked about 100 new signatures.
4. **A sync reads only a majority.** The others are asked after 50 ms. A silent sibling still owes its answer, so it delays only the first.
5. **The door ends a comparison that finds no difference:** a sibling's request for a short listing, and a neighbour's equal digest of trust material. So a sync no longer waits for a sibling's starved worker.
6. **A round leaves in one packet again.** Since [the door](the-door.md), its part about links had left before the worker's, and each neighbour was woken twice.

Rules 1, 4, 5 and 6 touch different messages, so the table's rows are their gains. Rules 4 and 5 were not timed apart.

## What two links' states cost

| In the 8 s from the cut, at members that are no cores | Before | Rules 1 and 2 | Also rule 3 |
| --- | --- | --- | --- |
| Segments' signatures for lookups that somebody waited for | 15,300 | 17,400 | 13,100 |
| The same for those that nobody waited for | 15,900 | 10,100 | 7,600 |
| All replicas' core-seconds in the 7 s from the cut | 25.9 | 22.8 | 22.5 |
| Their fullest second | 5.5 | 5.2 | 4.7 |

The second of those builds also had the naps below, in three members of four. Hosts check most of the same signatures again.

**The link states themselves are about one core-second of it:** one check of each record in each replica. The rest follows from them. About 200 routes have lost their spare and ask anew, and the cores beacon round the cut.
At about 90 µs a check, the signatures were a third of what the cut added.

Two more rules came last, and **were taken out again,** as [one patch](patches/replace-after-the-detours.patch) and [another](patches/judge-routes-in-turn.patch). Neither has shown a gain, and the second has a price.
In the first run with rule 7, other tenants took 7 cores, and the peak tipped before the cut. With both, one of two quiet runs at 1,000,000 a second refused 775,268 messages outside the cut's seconds.
That does not convict them: a run at 600,000 on a busier machine refused from the repair on, and it is not on record whether it had either.

7. **What a cut has taken from a cached set is replaced 6 s later,** when beaconing has made the detours. An earlier reading must be repeated anyway. That moves the table's second row out of the cut's seconds. A route that cannot wait names the age that it accepts.
8. **A host finds out in a route's turn whether a link state leaves it short.** It used to read all paths of every route that the link concerned, at once and for each end's record.
   In that run's profile this took about one core-second within 1.5 s, or 2 ms a host, which is long enough for a host of low rank to lose its core. With the rule it reads only as far as the fourth path that is up.
   The price: a route that has lost its spare may wait 4.4 s for its turn, where the first of them waited 0.4 s, and an idle host wakes for each turn.

## The floor

A door's wake-up takes 100 to 115 µs if it only reads a heartbeat or an acknowledgement. The tick, the reports and the rounds make 9,000 a second, so **this protocol's floor is about 1 core,** before any lookup is answered.
The idle network makes 8,500 and takes 1.5. Less needs a slower tick, on which the 5 s of promise 4 rest, or fewer processes.

## Not kept

| Option | Verdict |
| --- | --- |
| [The door naps](patches/door-naps.patch) after it asks its routers, and a busy core's between any two wake-ups | Switched within one run, by member and time. Doors took 2.15 cores without, 2.01 and 1.99 with short naps, and 1.86 with naps of four and two routers' delays. Those delay link states among the cores at each hop, and the first lookups of every tick |
| Comparing after 5 minutes, as SCION does | Not built. It would move the cost out of a lab's run, and not out of a member's day |
| Servers infer novelties from the reports that say "unfed" | Not built. Those show for 2 s, and a server listens only while it has lookups |
| Answers are acknowledged with the next question | Not built. It would save about 0.2 cores, but quinn lets an acknowledgement wait for one round trip at most, and a lost answer would be found a tick late |
| A lone lookup starts no standing questions | Not built. By a Poisson model it saves a quarter of them, and more lookups would wait for a core |

## The start

It took 54 to 65 s, and nothing here was meant for it. Until paths are ready, a third of the replicas' time is standbys' checks of what their speakers push. After that, a third is the checks of hosts' first lookups.
[Fewer checks](cost-of-a-start.md) remain the only way to 30 s.

## Failover

Two small workloads broke `failover_1s` on four cores of a busy machine, with and without rules 1 to 7. `hostile-border` did so in 3 runs of 3 with each build. `spares` did so in 1 of 4 with each, and held in a further run with rule 8.
Five others held. The storms were not run, and neither were the trials, which have no replicas.

## Wrong guesses

- **"A replica switches huge pages off, and so has lost them for its code."** The lab maps the code first.
- **"The signatures after a cut are for comparisons that nobody waits for."** Half were.
