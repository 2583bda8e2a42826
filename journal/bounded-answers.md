# Lookup answers of a fixed size, and work by need

## The problem

An answer held three segments for each pair of cores. With 78 cores in place of 32, a cold lookup cost four
times as much, and after a cut thousands of routes asked for wider sets. Timetables, scaled by the number of
members, decided who asked when after new keys.

Nothing had measured the paths against the topology either, so we first wrote an oracle that reads no segment:
`cargo run --release -p tessa-lab --example pairs TOPOLOGY 12` (5,040 pairs, virtual time, one run each). It showed
that a fifth to a half of all pairs lost every path to one border between domains, although a way round existed.

| | Old, `tessaline` | Old, `transit` | 194db5f, `tessaline` | 194db5f, `transit` |
| --- | --- | --- | --- | --- |
| Cold lookup: segments; KB at the host | 119; 128 | 551; 505 | 98; 117 | 104; 115 |
| Checks by the host; by replicas | 308; 418 | 1,384; 2,284 | 323; 383 | 444; 606 |
| KB between members | 178 | 931 | 136 | 177 |
| Checks for all pairs: hosts; replicas, thousands | 650; 650 | 3,620; 3,488 | 616; 713 | 822; 944 |
| Over 2 ms slower than the fastest there is | 1 | 17 | 1 | 35 |
| Fall to one border; to one router | 2,407; 0 | 1,055; 9 | 0; 0 | 0; 0 |

The new columns are of a working copy shortly before that commit, without the gatherer. Checks grow 1.49 times
from one topology to the other (1.37 at the host, 1.58 at replicas), since segments are longer.

## Decisions

**Ask three near cores, and let the member pick.** Picking across all pairs at a core needs that core to gather
and verify all pairs, which is the square again. A member needs only segments that end near it, and it alone
knows its way up to each core. We did not build the gathering variant.

**Spares first, by risk.** A link, a router, a member, a border and a domain are all things that every pick so
far may depend on. The next pick is the one that shares fewest of those. The same rule picks near cores, segments
and paths. Entries name their routers, so three segments do what one over each link did.

**Sizes.** Smaller answers save little, because routes that then have too few paths ask again:

| Core; down; near cores | `tessaline`: slow; checks, thousands | `transit`: slow; lookups; checks, thousands |
| --- | --- | --- |
| 64; 8; 3 (kept) | 1; 1,329 | 35; 5,900; 1,765 |
| 64; 8; 2 | 2; 1,292 | 43; 5,902; 1,659 |
| 64; 5; 3 | 3; 1,225 | 40; 6,719; 1,783 |
| 48; 6; 3 | 3; 1,048 | 36; 7,248; 1,717 |

The last three rows have the gatherer, and newer beaconing. 50 slow pairs are allowed. Segments from one core were
24 at first. A policy that forbade one transit domain left 19 of them, so such routes fetched whole sets at the
budget's 500 checks a second, and their hosts took 30 s to settle. Now they are 48.

**"No path" needs evidence.** A lone replica that was paused had dropped its last, expired segment from a core,
and with it the only sign that one was owed. Marking such sets partial would keep them partial for as long as
any core is gone, so they are *unheard*, which matters only to those who find no path. And an empty answer is
put to a second core.

**Call the replica before asking it.** Sending the questions to a second replica after 50 ms would have made every
slow start verify everything twice. An empty message costs one local round trip, and nothing is asked twice.

## What went wrong at full size

The simulator has no processor time, and showed none of this.

**A window that limited nothing.** A lookup that was told "busy" gave its place to the next, while the server went on
fetching it. On a machine with about ten free cores, `transit` sent 5.5 million questions and 13 GB, and did not
start in 300 s. Four changes went in together, so we cannot say what each gained: a busy lookup keeps its place, the
window halves, a partial answer is not widened, and one core gathers each down set for its domain. On 32 quiet cores
it then started with 220,000 questions.

**The budget does not see other machines.** We had expected 500 checks a second, by need, to replace the timetable.
But 900 processes may then use 27 cores, and the workload leaves 8. After new keys every route refilled within
seconds, replicas starved, their reports aged, and nothing recovered. Each row is one run on 32 cores:

| `rollover.yaml`, new keys | Recovered | Refused | Replies later than 2 s | Lookups at the cut, 12 s later |
| --- | --- | --- | --- | --- |
| Timetables (16f9847) | 6.4 s | 0 | Some | |
| Need and budget alone (5ec6298) | Never | 245,538 | 531 | 29,334 |
| Refreshes paced by how long first paths took; beaconing and sessions put off too (8a1b359) | 8.0 s | 0 | 0 | 13,540 |
| Fewer partial sets, no prompt lookup for a lost spare, routes kept after their sessions (614a44a), on a machine that lost 198 processor seconds to other tenants | Never | 231,486 | 1,452 | 21,531 |

So hosts now wait, and space their refreshes, by a measurement and not by a count of members. In the simulator that
cut their checks in the first 3 s from 144,000 to 62,000. But the margin is thin or absent, as the last row
shows: kept keys took 2.5 s there, and 1.2 s in the row before. `transit-rollover.yaml` collapsed in all three runs. Core
replicas then take 12 to 16 cores, reports go stale, and the old paths end before new ones come. We have not found what
those cores spend it on. Not tried: spreading the first lookups over 2 s, as the timetable did.

**A cold start is bound by signatures.** P-256 is 55 to 58% of all processor time while hosts start: each host and its
replica check about 4,500. On `tessaline` that is no fewer than before, so hosts take the same 21 to 24 s.
