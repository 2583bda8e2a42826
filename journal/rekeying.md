# A domain replaces all its keys

## The problem

In the simulator a rollover with new keys took 1.2 s ([rollover.md](rollover.md)). With 2,700 real
processes on 32 cores it never ended: old paths lapsed after 10 s, and 442,446 messages were refused.
Even with kept keys it took 4.7 s. Traffic left about 15 cores free, so 5 s allowed 75 core-seconds.

All runs below are full size at 100,000 messages/s, with the events of `rollover.yaml` moved to 3, 11
and 23 s of 26. Each is one run, with compilers at low priority on the same machine, and other parts
got cheaper meanwhile. CPU by role was read every second, and `perf record` ran throughout.

## Diagnosis (07ee752)

| In the first 5 s | Keys kept (90 members) | Keys replaced (110) |
| --- | --- | --- |
| Core-seconds above normal | 39, within 3 s | 68, and the machine stayed full for 15 s more |
| Of which P-256 | 16 | 21 |
| Certificates issued | 90 | **316** |
| Trust signatures checked by replicas | 136,000 | 338,000 |
| Handshakes begun | 1,500 | **19,100** |
| Beacons that cores sent | 0 | **1,853** |
| Lookup replies: answered; busy | 9,400; 43 | 8,600; 41,400 |

The counts for kept keys cover 9 s. There was no one cause, but four that fed each other:

1. **Every process checked every chain**, at 200 µs with its parsing. A P-256 check takes 40 µs on an
   idle machine and about 90 µs on this one when it is full.
2. **A new key closed all connections.** The CAs then did not hear each other within their 1 s, so
   the second and third in line issued everything again, and everybody checked that too.
3. **Everything was judged again and again.** Each batch of chains made cores go through all their
   segments, and hosts through all their paths, even with kept keys. A route that waited for new paths
   judged its old ones twice a second. That cost hosts more than twice what their signatures did.
4. **Seven processes were the bottleneck.** Every new path starts at the speaker of one of the
   domain's cores. Among a thousand runnable processes they got a few percent of a core each, and spent
   it on 160,000 offers. Their reports aged, and servers turned stale.

Hosts also asked in rounds of 8 to 48, one after the other. That is probably why 222 cores had needed 8 s.

## Steps

| Added | Kept: recovered | Replaced: recovered | Refused | Slowest message |
| --- | --- | --- | --- | --- |
| Nothing | 2.5 s | 25 s | 172,087 | 5,135 ms |
| Keys proven in place (394d7ae), rosters, a few beacons first, all lookups at once | 1.0 s; 1.4 s | 17.7 s; 21.4 s | 3,695; 25,976 | 5,152 ms |
| Offers stay put, one warning per loss, hosts probe first | 1.0 s | 13.1 s | 544 | 4,487 ms |
| Core segments from two near cores, no new choices meanwhile (c5660d0) | 0.8 s | 7.8 s | 0 | 293 ms |
| Other lookups cut down to the same few segments | 1.0 s | 8.3 s | 0 | 383 ms |
| A down set is done once two of its segments share no link | 0.9 s | 6.5 s | 2,238 | 1,799 ms |
| Even batches in place of probing, and a batching wait that grows with load | 0.9 s | 4.5 s | 0 | 663 ms |
| Seven batches for eight (29734f3); `rollover.yaml` as it is | 0.8 s | 4.1 s | 0 | 355 ms |
| Two routers first, spares kept, earlier refill (ba4a195); the same file | 1.0 s | **5.4 s** | 0 | 410 ms |

Only the last three kept every promise. In the last two, the cut 12 s later caused 1 and 3 lookups, and
its slowest message took 280 and 290 ms. The rows without a commit were states of a working copy.
The last run misses the 5 s. The machine was slower in it (ready after 39 s), and members below
the cores checked a third core segment that they then left out. de53dc7 ends that; its figure is in
[earlier-figures.md](earlier-figures.md).

## Failures soon afterwards

Two runs on seed 2 cut the busiest core link 3 s after the new keys, and killed the busiest router at 14 s.

| | Recovered | Slowest at the cut | Slowest at the router's death |
| --- | --- | --- | --- |
| 95bcd74 | 4.5 s | 550 ms | 2,800 ms; 17 flows over 1 s |
| 59be38c, on a slower machine | 7.5 s, and 2 replies later than 2 s | 2,014 ms | 10 messages ended unknown; 18 flows over 1 s in both events |

The late flows that the report names all left one core, which lost a link to the cut and then a router.
We first blamed the router alone, and had a core's first segments come in by two (59be38c). That did not
help these flows, so we take it to be the two failures together. The [audit](audit.md) found the same
on 29 members, where the pauses served nothing, and noticed that the first new paths pushed out old ones
that were still allowed. Since ba4a195 the pauses shrink with the network and old paths stay as spares.
These two failures were not run again at full size after that.

In the first of those runs another domain then replaced its keys with 10 s of grace. No message took
over 343 ms. Beaconing is not paced then, and hosts change over only when the grace ends: 12.6 s in all.

## Decisions

**Rosters, not lazy checks.** A CA signs one list of its certificates' hashes, so a replica checks 23
to 26 signatures in a rollover where it had checked 108. The alternative was to hold chains unchecked
until their first use. We estimated 40 checks, since a host's paths cross half of a domain, and did not
build it: a forged chain would take the place of the real one in every store below its sender until
somebody used it. A roster leaves each process as independent as it was.

**New keys are proven on the open connection**, by signing a value from the TLS exporter. A signed
announcement alone would not do: whoever had stolen the old key could replay it on their own connection.

**Two paths first, not one.** One down and one core segment would halve the checks in the first
seconds. But old paths lapse after 9 s, so a second round would have to follow at once, or a cut would
find flows without a spare. For the same reason core segments come from two near cores, though one would
save half of their checks. Neither variant was built. The full sets then followed over a minute: a usual
lookup costs about 7 ms at host and replica, and there are 32,760.

**Superseded offers are not withdrawn.** Withdrawing them made every pool choose anew among whatever
had arrived, and again later. Leaving them makes a change of keys look like a routine refresh.

## Wrong guesses

- **"Ask for everything at once; wake-ups are the cost."** Hosts made 82,167 lookups in 5 s, mostly
  answered busy, and so starved the beaconing that they were waiting for.
- **"Then probe, and ask for everything once a probe succeeds"** (c5660d0, removed in 29734f3). This
  worked only while the cores were slow. Once they were quick, 500 hosts and 400 replicas verified at
  the same time, and busy hosts got too small a share of the CPU for their messages. Hosts now spread
  their lookups over 2 s, and a median lookup takes 0.1 to 0.4 s, where it took up to 2 s.
- **"Half of the checks come from the scenario's own 200 lookups a second."** Cutting those down left
  the time as it was, in a noisier run. It stays, since each still costs hundreds of checks otherwise.
- **"Partial means ask again."** A core with only old segments of a member called its part partial, so
  its peers gathered the whole set again every 300 ms. Ending that cut their questions from 52,000 to 17,000.

## Six paths for 80 s

Routes then held about 6 paths from 6 s after the change until their full set came, 20 to 80 s after it.
We first measured what that was worth. A route is *weakened* if two links, or one router anywhere, can
take all its paths although one of its old paths avoided them:
`cargo run --release -p tessa-lab --example rollover -- tessaline.topo 20 1 refill`. It has 8,400 routes,
of which 3,900 are touched. One run each, with no CPU time.

| Weakened by two links; by a router | At 8 s | 12 s | 20 s | 30 s | 50 s | Checks in 9 s |
| --- | --- | --- | --- | --- | --- | --- |
| Before (eb4cdb1) | 2,089; 1,210 | 2,089; 1,210 | 2,089; 1,210 | 1,771; 1,024 | 1,062; 594 | 234,000 |
| Full sets at 4.5 to 8 s (6a17534) | 3; 0 | 3; 0 | 3; 0 | 3; 0 | 3; 0 | 625,000 |
| Three steps (b9baa2d), kept | 4; 0 | 469; 176 | 328; 102 | 71; 12 | 3; 0 | 301,000 |

In both new rows the old paths stay as spares until 9 s, which was always allowed.

The middle row is the best in the simulator and did not fit the machine. With real processes the
servers were still answering 2,300 lookups a second 12 to 17 s after the change, and seven replies took
over 2 s. About two thirds of its checks were core segments between all pairs of cores, which remove
only a quarter of the weakness. So the second step now fetches just the down segments, and at a core its
own core segments. The rest then followed at 9 to 36 s, and at once for a sender that is stranded.

Wrong guesses:

- **"Make more paths of the same few segments; that costs no signature."** On 210 networks, 6, 12 and 32
  paths left 948, 948 and 949 routes weakened by two links. The segments were the limit, and 32 paths
  pushed the spares out besides.
- **"The first step is slow because hosts ask too early."** It takes 40,000 lookups where 15,000 would
  do. Asking only once a beat while answers were empty, in a working copy, still took 37,000 and 42,000, and
  8.4 and 7.0 s. About half of those lookups or more had no answer in the 5 s, empty or not.

Two runs that got only 14 to 17 cores collapsed, one of them on 90dda6e. They also broke promise 3: hosts handed over
segments whose keys had lapsed. One way to that was a set that waited for the other two of its lookup
(b41154f, with a test). It was not the only one.

## Lapsed keys under starvation

90 members in three domains on 3 cores, 7,000 messages and 400 lookups a second, new keys at 5 s. We had suspected
lookups. Every late sample was a path *in use*: a host reviewed one route a poll, and a starved one gets few polls.

| One run each | Promise 3 broken | Last use of an old key | Refused |
| --- | --- | --- | --- |
| 022150e | 6 of 1,629 | 15.8 s | 52,796 |
| Reviews that are 250 ms late are all done at once | 0 of 1,715 | Under 10 s | 46,993 |

Hosts paused for 20 s across the change broke it too (18 members; 4 of 2,390, then 0 of 2,367): they read 16 messages a turn,
and waited 250 ms for more chains. Three more ways came from reading the code, and each has a test:

- An answer could be read long before the TRC behind it. Now one that is 2 s old is asked for again. Promise 5
  calls that too late anyway. Routes take old answers still, since a starved host would otherwise get no paths.
- An answer was judged when it was queued, not when the application took it.
- A replica whose neighbours slept got fresh reports from its core, and no TRC. Naming the TRC's number in the reports
  would have been less code, but unsigned: one core could have taken its domain out of all lookups. So the TRC itself comes along.

That last step costs nothing while there is CPU to spare: 90 members on 8 cores recovered in 3.3 and 3.6 s with it, and in 3.3 and
3.7 s without. On 5 saturated cores they took 17 and 20 s with it, and 13 and 18 s without. Such runs vary by as much, but a late asker is
sent the TRC and its chains with every answer until the first has arrived, which may be the cause.

## What is left

**The later steps were put off** (4e88bb2, 022150e). On a slow machine c465d4b needed 13 s for the first step and refused
messages, and we blamed the second for starting while the first still ran. It now follows 12 s after a route's first new paths,
and the full sets at 24 to 64 s. Alternated three times with 90dda6e on a machine of their own, 4e88bb2 recovered in 5.2, 5.1
and 4.7 s against 5.4, 5.4 and 5.0. The price, in the same simulation as above:

| Weakened by two links; by a router | At 8 s | 12 s | 20 s | 30 s | 50 s | 90 s | Checks in 9 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Steps put off (b68b056) | 3; 0 | 2,089; 1,210 | 474; 178 | 460; 167 | 127; 27 | 3; 0 | 205,000 |

We chose a few weak seconds over a first step that may outlast the old paths, since that refuses messages with no failure at all.

**Before that, the margin on the 5 s was no wider.** These runs of `rollover.yaml` shared the machine with other work:

| | Ready, s | Median delay, ms | Recovered, s | Replies later than 2 s |
| --- | --- | --- | --- | --- |
| 90dda6e | 41 | 49 | 5.8 | 1 |
| Full sets early | 43 | 61 | 5.6 | 7 |
| Three steps, two working copies | 47; 45 | 61; 67 | 7.0; 6.8 | 0; 6 |

No message took over 451 ms in any of them. Other changes and the machine's speed differ between the
rows, so they neither show nor rule out that the second step slows the last routes of the first. With
the workload's 78 destinations a member, the simulator alone needs 3.0 s, all of it pacing and round trips.

A cut 3 s after the change and a dead router at 11 s, on the copy that asked once a beat, delayed one
flow by 1.3 s, whose paths may not touch that domain; before, 17 flows took up to 2.8 s. That is one run of
each, and failover changed in between.
