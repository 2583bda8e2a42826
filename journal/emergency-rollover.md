# An emergency rollover within 10 s

## The problem

With no grace, a domain's old paths end 9 s after its new TRC starts. On `transit-rollover.yaml` about 32,000 routes need new ones by then.
Release 0.3 refused 138,242 messages and left 4,358 unknown. Keeping old paths for 60 s would hide that, and was ruled out: an operator who
can afford 60 s [gives that grace](planned-rollover.md).

**The target, none refused and none unknown at full size, is missed.** A small form now comes close.

## Where the time went

We sampled all 32 cores with `perf`, and had each process count its events by the second. The machine was a slow one: the lab was ready after
79 s. One run, of 0.3 with planned rollovers mended. In the first 10 s it checked only about 130,000 signatures on segments, and hosts had the news after 1 to 9 s.

| Core-seconds above normal, about the first 10 s | | What for |
| --- | --- | --- |
| Members' replicas | 36 | Nearly all on the TRC and its chains, and their transport |
| Cores' standbys | 31 | The same, offers for new connections, their siblings' segments |
| Cores' speakers | 29 | 13 in reviews of pools, and about 2 in P-256 |
| Hosts | 14 | P-256: the TRC, rosters, sessions' renewals, segments |

So signatures on segments were not the limit. **Each rule for a slow flood multiplied the flood.** With 18 cores the TRC has some 45 KB, and 150 KB with its chains (estimates).

| Rule | Under starvation | Now |
| --- | --- | --- |
| Reports carry a TRC that the asker has missed | Four copies a second of all of it, until the first was read | Once on a connection, and again after 3 s |
| An overdue TRC is sent on unasked | A copy from each of some 20 parents | Only up to 12 KB |
| A piece is asked of the next neighbour after 1 s | The first was only late | The wait grows with the strain |
| Rounds compare all holdings | They let out what was still being gathered, so it spread in fragments | They leave that out |
| A pool that lacks a spare looks for one | Through all its offers, for each spare and each new offer | Once, and then through the new ones |
| A reload reviews every offer | 40,000 stamps at each CA, just when it should issue | Only if an entry would differ |
| Each route asks for its three sets | The up and core sets were in flux, and "busy" for either failed the lookup | A set that is held under present keys serves all routes |
| A tenth of the routes at a time | Ten rounds of over a second each | As many as the time left calls for; the routes used last go first |

The second to fourth were found by reading, after the second run below. None of the first seven was measured by itself.

## The small form

72 members, 36 of them cores, 8,000 messages a second on 6 cores of a busy machine, with the sampling on. One run a figure.

| | Refused | Of those, for lack of a path | Unknown | All flows have new paths, s |
| --- | --- | --- | --- | --- |
| Before | 19,553; 43,446 | Over 2,700; over 26,000 | 390; 194 | Not in the run |
| Workers ranked below payments, and rows 1, 5, 6 and 7, with the order by use | 2,544; 867; 12,152 | About 800; 650; 7,400 | 0; 0; 12 | 16.0; not in the run; 21.4 |
| Also rounds by the time left | 520; 103 | 2; 0 | 0; 0 | 14.6; 13.3 |
| Also rows 2 to 4, with no sampling | 314 | Not read | 0 | 14.1 |

The rest were refused by senders that had taken the first seconds' delays for loss. A message waits 5 s for a path, which is why late routes refuse so few.
About 1,800 flows still had under 20 paths at the end ([KN-7](bugs/kn-7-short-of-paths.md)).

## Full size

| `transit-rollover.yaml`, seed 1, sampled, one run each | Ready, s | Refused | Unknown |
| --- | --- | --- | --- |
| Before | 79 | 667,829 | 51,310 |
| Without rows 2 to 4, which have had no run at this size | 76 | 708,973 | 38,546 |

That is no gain. These machines had about 6 cores to spare, the chains still took 7 s to spread, and first paths came at 1,300 a second from the 12th second.
The small form has one member for each core, where this has four, and so hides the flood.

By the counts, first paths take about 800,000 checks and the TRC 120,000. At the 100 µs that a check takes on a full machine, that alone is
92 core-seconds. So on one such machine, first paths cannot all come in 10 s without far fewer checks. A member's own machine does a 420th of that, on average.

## Wrong guesses

- **"Asking for everything at once starves the rest"** was [true](rekeying.md) while replicas outranked hosts. Once they yield, a small window only adds round trips.
- **"The small form will do."** See above.

## Not built

| Option | Why not |
| --- | --- |
| One path first, the spare later | It halves the first checks, and doubles the lookups, each of which costs as much as 12 checks |
| Peers send their own up segments with a session's renewal | It would spare replicas all down sets, and is the next thing to try. But no replica would have vouched for those links |
| Refill first the origins that short routes need | By estimate 35,000 segments between the 10th and the 18th second, while first paths are still owed |
| Siblings believe each other's TRCs | It saves two thirds of the replicas' checks of them, and lets one machine's thief speak for the roots |

## With the new sender

One run of d47ef7cc, on a slow machine that other tenants took time from: 906,447 refused and 13,101 unknown, and one reply 5 ms late. Even the first rollover, which keeps the keys, tipped it for 9 s.
That is the flood alone, about 50 processor seconds against 6 spare cores, and with no grace it cannot go [in turns](planned-rollover.md#in-turns).
So sending up segments with a renewal was not built: it would halve the checks that follow, and leave the flood.

`transit-peak.yaml` at 500,000 a second, on the same machine, refused 3,756,373 of 15 million and left 80 unknown. Until the cut it took 28 cores, and its worst second had fallen to 440 ms.
It tipped at the cut itself, before any link state, and hosts then took 11 cores. Replicas went from 4 cores to 7 two seconds later, and to 10, and it never recovered. No profile shows why they stay there.
