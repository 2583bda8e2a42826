# Beaconing by need, within one budget

## The problem

On `transit.topo` (78 cores, 24 core links each) a cold start took 166 s and 37 GiB; on `tessaline.topo` (32 cores) 40 s.
Three timetables hid the same weakness elsewhere: which segments to replace when after new keys, whom to dial when after a
restart, and a random 0.2 to 3 s before looking at a link state. They were scaled by the member count, which is the one
thing that the two topologies share. The second also caused a failure: simulator seed 9148661 restarted a member that
had a segment yet to register, and its turn came 12 s later.

We counted first. CPU seconds by role until the stores stopped changing, real processes, on 24 cores shared with
compilers, one run each:

| `transit.topo` | Until | Cores' speakers | Their standbys | Other replicas | Routers | Replicas' MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 16f9847 | 176 s | 1,508 | 738 | 297 | 467 | 10,700 |
| One budget and one queue (an early state of 70582b8) | 44 s | 203 | 143 | 172 | 113 | 6,250 |

So 78 processes of 2,256 did half of the work. They stored 300,000 segments, heard 7.4 million offers, and signed 390,000
beacons to keep 311,000.

## The design

**One budget.** A core keeps 1,700 segments, shared equally by the origins that the TRCs name. Counting the origins that
neighbours offer would be simpler, but the shares would shrink all through a start, and a neighbour could invent origins.

**Need follows from what is missing, not from why.** A pool knows what all of its good segments have in common. A missing one
is the first, or removes something from that set, or does neither. We first meant to fix each segment's need when it is chosen.
But after new keys the chosen spare may be its neighbour's twentieth, and come last. Judged at each review, any segment
that is to be had and would serve as the spare becomes the spare.

**Segments name routers.** The old code replaced "three, by two of its own routers" and could not see the far end, where
one router could take them all. Each entry now tags its two routers, for about 11 bytes.

**The budget of checks slows with the machine.** A process that is woken late earns nothing for that time.

## What each change gains

Cold start of `transit.topo` in the simulator, one replica a member, one run each:
`cargo run --release -p tessa-lab --example beaconing -- failures TOPOLOGY 2000`. Rows in italics were local patches.

| | Stored | Signed | Displaced later | Offers | Pairs of cores that 2; 3 links can part |
| --- | --- | --- | --- | --- | --- |
| 16f9847 | 322,137 | 772,923 | 59,187 | 7.4 M | Not run |
| Budget and queue; choosing waits for the budget too (70582b8) | 153,969 | 341,665 | 26,355 | 3.5 M | Not run |
| Choosing is charged but never waits (90f7ca3) | 153,969 | 299,053 | 5,357 | 3.0 M | 0; 0 |
| *A held route counts for 30% of its cost, not 60%* | 153,969 | 297,264 | 4,664 | 3.0 M | 0; 0 |
| *One from each neighbour only up to half the share* | 153,969 | 298,476 | 5,151 | 3.1 M | 0; 0 |
| *6 for each origin* | 57,873 | 108,683 | 6,199 | 0.9 M | 22; 646 of 6,006 |

## New keys

`--example beaconing -- new-keys TOPOLOGY` counts the cores' origins and other members that are worse off than before:
without a segment under present keys, or with all of them on one link, router, member or border. It has no CPU time.

| `transit.topo`: signed; without a spare | At 0.2 s | 0.6 s | 1 s | 10 s | 30 s |
| --- | --- | --- | --- | --- | --- |
| The rest follows as the budget allows (b53026d) | 25,736; 1,354 | 44,963; 200 | 57,662; 0 | 125,088; 0 | 125,088; 0 |
| The rest is put off (4f46a6b), kept | 12,156; 1,433 | 17,331; 16 | 17,411; 7 | 18,269; 7 | 71,131; 2 |

That is of 6,348 pools; each has a path after 0.4 s. On `tessaline.topo`, in working copies of both, every spare was back after 0.3 s,
and the first 10 s took 51,652 signatures or 3,161.

**The first row did not fit a shared machine.** With real processes on 32 quiet cores, 100,000 messages a second left about 9 cores
free, and new keys never recovered within the run, on either topology (0a40d41, one run of each variant):

| `tessaline.topo` | Messages refused | Cores used afterwards by hosts; members' standbys; cores' replicas |
| --- | --- | --- |
| As committed | 136,831 | 12; 8; 6 |
| A store budget of 700 | 87,933 | 13; 9; 5 |
| Also a quarter of the rate for refilling, and lateness counted 21 times | 63,254 | 13; 8; 5 |

Most of that is lookups and new sessions, which were changed at the same time; but beaconing's share comes in the very seconds that
count. A budget per process cannot protect a machine that a thousand processes share: their bursts alone fill it, before any is woken late.
So the refill now waits, by origin, for 10 to 50 s, times the square of how full the stores are. **That is a timer again,** although
one in place of a table, and a network with few cores hardly sees it. We would rather have had feedback, and found none that acts early enough.

Putting off the rest broke something that the refill had hidden: a chosen spare may be one that its neighbour does not replace. A pool now takes
any newly offered way round in its place. A few pools are still offered none, and wait for the refill; we suppose that their neighbours' spares
run through them, and did not trace it. That gap is now [closed](starved-beaconing.md).

At the hosts (`--example rollover -- tessaline.topo 10 1 refill`, 4,200 routes), no link and no router can strand a route at any sample from 2 to 90 s,
where 16f9847 had 14% for a time. The price of the wait is in double failures: two links can take all paths of 1,466 routes at 10 s, and of 740
at 90 s, since some hosts had taken the thin sets for final (4f46a6b).

## A smaller budget, with more on demand

Only a host in a core that sends to another core needs 20 segments from one origin. So a lookup can **wish** for more of that origin
(d4f1086). With 130 cores, 13 places each, none of 2,080 simulated routes had under 20 paths, was over 2 ms slower than the fastest, or fell to one
link, router, member or border (`--example pairs` on `lab topology --networks 260 --domains 8 --neighbours 12 --cores 130 --seed 7`).

That would allow a far smaller budget. Real processes, 32 quiet cores, 0a40d41 with the constant patched, one run each:

| Budget | `transit.topo`: replicas' start to paths ready; their CPU | Whole start | `tessaline.topo`: the same | Whole start |
| --- | --- | --- | --- | --- |
| 1,700, kept | 27 s; 535 s | 70 s | 17 s; 247 s (on cold disks) | 58 s, 9 of them for the disks |
| 700 | 19 s; 367 s | Some routes never settled, in both of two runs | 12 s; 157 s | 39 s |

The smaller one is quicker, but rests on wishes for every pair of cores that talk. We did not trace the routes that never settled, which
were also seen with 1,700 under policies, and kept the budget with which the given topologies need no wish for their 20 paths.

## Growth

`--example beaconing -- start TOPOLOGY` on `tessa lab topology --networks 420 --domains 6 --neighbours 25 --cores N`.
Old is 16f9847 and new 245f098, one run each.

| 420 members; old → new | 32 cores | 78 | 200 |
| --- | --- | --- | --- |
| Segments that a core keeps | 1,550 → 1,550 | 3,850 → 1,694 | 9,950 → 1,592 |
| Signed, per member | 328 → 264 | 1,735 → 649 | 11,922 → 1,735 |
| Checked, per member | 722 → 621 | 3,603 → 1,594 | 28,242 → 5,791 |
| KiB of beaconing, per member | 246 → 204 | 1,500 → 566 | 13,538 → 2,127 |
| Memory, KiB per member | 1,779 → 1,548 | 5,917 → 2,876 | 32,397 → 6,137 |
| Signed in all, per core | 4,308 → 3,464 | 9,343 → 3,495 | 25,037 → 3,644 |
| Virtual seconds until settled | 2 → 10 | 3 → 10 | 7 → 12 |

The average grows only because more members are cores: a core's signing is now flat. Its checks still grow, as segments get longer.
The budget makes a start slower where processors are free: the spares are there within a second, and the last segment after ten.

| Per member; old → new | 420 members, 32 cores (`tessaline.topo`) | 4,200 members, 172 cores |
| --- | --- | --- |
| Signed | 321 → 288 | 865 → 166 |
| Checked: segments | 577 → 522 | 1,749 → 363 |
| Checked: trust material | 155 → 150 | 1,117 → 749 |
| KiB: beaconing; trust | 244; 361 → 235; 360 | 855; 3,248 → 152; 3,252 |
| Memory, KiB | 1,781 → 1,626 | 9,447 → 7,509 |

Here new is 70582b8 on the left, and the old figures on the right are those of 733f918 from [beacon-selection.md](beacon-selection.md), not run
again. **What still grows with the members is trust material,** since everybody holds every chain.

## Wrong guesses

- **"Choosing costs CPU, so it should wait for the budget like the rest."** Then fetching went on from an outdated choice, and
  five times as many segments were displaced. On a starved machine each choice also used up a whole turn.
- **"The fastest and its spares are enough."** A host in a core that sends to another core has only one origin's segments
  to make its 20 paths of. That sets the budget, more than resilience does.
- **"An offer under an old key can simply stay until it is replaced."** It never is if its sender has no offer for it any more.
  166 pools stayed short until the store swept those segments out, two minutes later. Now such a segment gives up its place.
- **"Offers must be limited too."** Offering only the best four of each origin fails wherever one neighbour is the only way to it, so it
  needs a request for more, and held segments would lose their offers at each reconnection. With the budget, a link's offers are bounded
  whatever the number of cores, and beaconing's own code is under a tenth of a start's profile. Not built.

## A link whose ends disagree

Refusing to sign for such a link is not enough: segments from before the change live for hours, far downstream. So it is also listed as down.
That has a trap, since nobody dials a link that is down, and so nobody would hear of its repair. Disputed links stay dialled. A peering
link is normally not dialled at all, but if its ends disagree then one of them does not call it a peering link, and dials.
If both speakers restart at once, the link can count as up for one handshake; nothing new is signed for it then.
