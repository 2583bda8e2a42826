# The peak on many small machines

The target is 2,000,000 messages a second on at most 256 cores, with a worst delay of 300 ms across
a cut. **That is missed.** On 51 machines of 5 cores the network has delivered that rate, and once kept every
promise with it, but no run's worst delay was under 750 ms, and [on slower machines it collapses](#the-last-runs-collapsed).

All machines here are virtual. Their traffic goes through a tunnel, one thread on each machine's own
cores. They differ twofold in speed, and other tenants take up to two cores from one or another of
them, a different one every few minutes. Figures are single runs unless they say otherwise.

## The problem
At first about half of 2,000,000 a second was delivered. A ramp broke between 800,000 and 1,000,000
on 30 machines of 8 cores and on 74 of 3 alike, with 70 cores in use. We had guessed that bytes per
machine were the limit, and more machines had gained nothing.

So we measured the machines alone, with a bare UDP sender, and then sampled each machine once a second
during a run: CPU by process, steal, bytes to each peer, and drops.

## What the machines carry
| Bare UDP, 8 cores a machine | Carried, each way |
| --- | --- |
| To 7 peers, datagrams of 200 or 1,400 bytes | 100,000 to 110,000 datagrams a second |
| To 7 peers, 4,000 bytes; 16,000 bytes | 2.5 Gbit/s; 3.6 Gbit/s |
| To one peer at another site; at the same site | 0.5 to 0.6 Gbit/s; 1.7 to 2.4 Gbit/s. The rest is dropped, after a queue of about 10 ms |
| To 33 peers, 900 Mbit/s in 6,000 bytes, and 300 more to one of them | Nearly all of it, with round trips of 4 to 21 ms |
| The same in 3,000 bytes | 14 to 97 ms; the slowest machines got under a quarter of the 300 through |

So there are three limits: a machine's line, the number of datagrams on it, and the **way** between
two machines, which in a busy lab begins to lose packets at 200 to 400 Mbit/s.

Sending every 4 or 8 ms in one burst, so that the tunnel could batch, made it worse.

Machines of 3 cores are of little use. At 1,000,000 a second they were 50 to 85% busy, though our
nodes used under one core of each, and a host waited for a core 60% of the time. That is why 74 of
them did no better than 30 larger ones.

## What the peak needs
A message is 598 bytes on average, and 950 with headers and its receipt. It makes 5.6 hops between
processes, and 2.7 of them leave a machine: a member's routers must be apart, so changing routers
always does. At 2,000,000 a second on 33 machines, by the forecast, which is right to 4%:

| | Needs | A machine loses packets from |
| --- | --- | --- |
| All lines together | 41 Gbit/s | |
| The mean line | 1.2 Gbit/s, in 30,000 to 42,000 datagrams a second | 1.1 (slow) to 1.7 Gbit/s (fast) |
| The busiest router alone; its machine | 1.3 Gbit/s; 2.2 Gbit/s | |
| The busiest way that no placement can avoid | 260 Mbit/s | 200 to 400 Mbit/s |

The peak is at the edge of what these machines carry. CPU is not: no router or host took over 40% of
a core while the network was calm, and no window or queue of ours was reached.

## What bound was our own reaction
None of that explains a collapse at 800,000. On 25 machines that rate ran for two seconds with no drop
and a longest delay of 144 ms. Then one slow machine dropped some datagrams, and at the same offered
rate the bytes between machines went from 18 to 42 to 62 Gbit/s in two seconds, and stayed up. The
collapse carried more than the peak needs.

We took it for resends, but packets had grown by only a fifth. Flows had left their paths. The
placement keeps the usual paths inside machines, and other paths cross about twice as often; that
fills more lines, which moves more flows. We then counted, for every first try, why it was not on its
cheapest path. This is after the first mending below:

| Per 100 first tries | Calm | One machine stalls | Collapse |
| --- | --- | --- | --- |
| Avoid a link that a notice named, or a convicted one | 0 | 1 to 3 | 68 |
| Avoid a mere suspect | 0 | 9 to 16 | 4 to 8 |
| Resent after a timeout | 0 | under 1 | 7 to 10 |
| Resent ahead of a timeout, because of a notice or a conviction | 0 | 1 | 24 to 31 |
| Spare copies of resends | 0 | 3 | 11 to 22 |

A full line falls silent and recovers many times a second. Each time, its routers sent notices, and
hosts sent all that was in flight again, in several copies.

## What mended it
| Step | Machines | First rate of a ramp that collapsed |
| --- | --- | --- |
| As it was | 25 | 800,000 |
| Ways count in the [placement](placement.md) (9e3112e), and an early form of the next step | 25 | 1,200,000 |
| Diffuse loss no longer scatters flows (27e581c, [failover.md](failover.md)) | 34 | 1,600,000 |
| No resending ahead after a false alarm (7d98d0a) | 33 | None up to 2,000,000, with 1,603 of 35.6 million refused |

For the last step we tried these on 105 members and 8 machines, ramping to 800,000 a second, which is
past their capacity. The groups of machines differed, so the variants changed groups between runs.
They were switches in a local patch.

| Variant | Refused | Resent, in thousands |
| --- | --- | --- |
| None | 17,933; 95,150; 21,536 | 514; 421; 491 |
| A: no resending ahead at all while losses are common, and false alarms count as losses | 0; 322,709 | 111; 327 |
| A, and every notice counts as a loss | 0 | 176 |
| A, and notices are ignored and suspects are cheap while losses are common | 0; 4,569 | 133; 162 |
| B: none over a link for 3 s after its false alarm; one copy while losses are common; false alarms count | 0; 2,090 | 172; 275 |
| **B, and every notice counts as a loss** | 0; 0 | 144; 156 |

The runs are noisy, and A may be as good. B was chosen because it still meets a real cut at once on a
noisy network, unless that very link has just cried wolf. We feared for the cut all the same, and
alternated the two on four groups of machines at 500,000 a second, 12 runs each. Without B the worst
delay across a cut had a median of 407 ms, from 199 ms to a refusal; with it 214 ms, from 203 to 647.

**The batching wait** is the other lever. Nodes lengthen it when their machine's CPU is full, but they
cannot see a full tunnel, so a lab takes `--batch-wait-ms`. On the same small network two groups at
8 ms refused nothing and resent 51,000 and 88,000; two at 4 ms refused 0 and 35,539, and resent
253,000 and 257,000. The calm network's longest delay went from about 90 to 110 ms.

## Results on 33 machines
33 machines with 252 cores, left after we put aside the slowest 11 of 44; the peak workload, seed 1.

```sh
tessa lab plan peak-cut.yaml --machines a,b,… --speeds … --sites … --batch-wait-ms 8 --rate N --dir plan
```

| Offered /s | Wait | Commit | Refused; unknown | `worst_delay_ms` | Longest | Promises | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000,000 | 8 ms | 31301af, nearly | 21,620; 0 | 1,249 | 2.8 s | `failover_1s` broken | 73 |
| 2,000,000 | 8 ms | de53dc7 | 474,776; 11,161 | rest of the run | 5.3 s | `failover_1s` broken | 83 |
| 2,000,000 | 8 ms | 0b789ee | 146,349; 1,438 | 1,939 | 5.1 s | `failover_1s` broken | 77 |
| 2,000,000 | 8 ms | 0b789ee | 0; 0 | 926 | 1.2 s | `failover_1s` broken by one flow | 66 |
| 1,200,000 | 8 ms | de53dc7 | 0; 0 | 732 | 789 ms | held | 52 |
| 1,200,000 | 8 ms | 0b789ee | 0; 0 | 431 | 727 ms | held | 49 |
| 1,200,000 | 8 ms | 0b789ee | 0; 0 | 239 | 494 ms | held | 49 |
| 1,200,000 | 8 ms | 0b789ee | 0; 0 | 527 | 539 ms | held | 49 |
| 600,000 | 4 ms | 0b789ee | 0; 0 | 223 | 223 ms | held | 50 |

One refused message near the cut makes `worst_delay_ms` the rest of the run. "Cores" leaves out the
tunnels. At 2,000,000 the worst seconds are mostly the first, when the load starts all at once.
The one flow used the cut link again 2.5 s after its first loss; we did not find why. In the last run
at 1,200,000, one machine had 66 flows without a session at time 0, since no path server had answered
in time.

**A machine cut off.** A run of 24 s had the cut at 6 s, and paused every node of the busiest router's
machine at 18 s (`busiest-machine`). The delays are those of flows whose ends live elsewhere.

| Offered /s | Wait | Commit | Across the cut | Across the machine's loss |
| --- | --- | --- | --- | --- |
| 900,000 | 4 ms | c8b61b6 | 568 ms | 577 ms |
| 1,500,000 | 8 ms | c8b61b6 | 1,017 ms | 849 ms |
| 2,000,000 | 8 ms | 0b789ee | 2,380 ms | Some were refused or unaccounted for |

**Other settings.** One ramp each of c8b61b6, with a wait of 4 ms, a step every 3 s and no cut.

| Setting | Highest step with no delay over 1 s | Longest delay there | First step that failed |
| --- | --- | --- | --- |
| `--underlay-mtu 1500` | 650,000 | 142 ms | 800,000 |
| ISO 20022 sizes only | 500,000 | 131 ms | 650,000 |
| `--plain` | 300,000 | 140 ms | 400,000 |

The machines' clocks were up to 280 ms apart; corrected, delays are right to about 5 ms. The first and
the last of these ramps ended in so heavy an overload that the closing measurement of the clocks was
itself delayed, and their reports claim only 1 s and 4 s.

## How large a machine
A line carries the same whatever the cores behind it, so we expected 128 machines of 2 cores to do
best. A quarter of the network (105 members) at 700,000 a second said otherwise. Both groups had
64 cores and ran at the same time, on 90dda6e, placed without regard to their cores:

| Machines | Wait | Refused, of 11.2 million | Longest delay | Busy and stolen cores, mean |
| --- | --- | --- | --- | --- |
| 32 of 2 cores | 8 ms; 4 ms | 1,628,197; 1,703,816 | 5.5 s; 5.3 s | 1.3 and 0.23; 1.4 and 0.26 |
| 16 of 4 cores | 8 ms; 4 ms | 0; 19,158 | 334 ms; 3.0 s | 1.7 and 0.02; 2.4 and 0.07 |

The tunnel takes 0.6 of a core at these rates. And a machine that nears its size shows about 0.4 of a
core as stolen, which we take for its hypervisor's share of the traffic. So two cores leave one, and
a slow machine has nothing to pool. At 8 cores the lines bind, and at 4 a slow machine's CPU. We took
5, where both have about a third to spare by [the model](placement.md), and tried neither 4 nor 6 at
full size.

## Results on 51 machines of 5 cores
No machine was put aside. All runs are at 2,000,000 a second, seed 1. The first two lasted 16 s, on
another set of machines and with the older placement.

| Commit | Wait | Refused | `worst_delay_ms` | Longest | Resent | Promises |
| --- | --- | --- | --- | --- | --- | --- |
| 90dda6e | 8 ms | 0 | 925 | 2.5 s | 1.5% | `failover_1s` broken by 2 flows |
| 90dda6e | 12 ms | 0 | 755 | 1.2 s | 0.9% | `failover_1s` broken by 2 flows |
| 51e7751 | 12 ms | 15,538 | rest of the run | 3.1 s | 0.8% | `failover_1s` broken 1,738 times, `busy_when_overloaded` once |
| 51e7751, speeds from the run above | 12 ms | 0 | 957 | 957 ms | 0.6% | held |
| 51e7751, the same plan | 12 ms | 0 | 2,144 | 2.2 s | 0.8% | `failover_1s` broken 12 times |

The four flows of the first two rows used a cut link again 1.4 to 2.3 s after their first loss. The
event cuts two links, and amid scattered loss hosts did not keep to proven paths, so we suspect that
they left one for the other. 51e7751 changes that; one flow in the last row still did so after 1.2 s.
In the third row, the flows that the report names start on the machine with the least idle time,
which a bare test a minute before had rated as average.

**A real partition.** The busiest machine (1.5 Gbit/s, two routers and 30 replicas) was cut off from
all others 5.7 s into a run, with its nodes running and the lab not told. All 32 million messages
arrived. Delays rose to 1,090 ms for those due in the next second, where the limit is 1,000.

### What binds now
Each router counts packets in and out by link, so their differences say where packets vanish. It is
0.015 to 0.02% of them, nearly all on a few heavy ways. The last two runs:

| Packets one way in 30 s | Ways | Of which lost packets |
| --- | --- | --- |
| Under 300,000 | 1,963; 1,954 | 3; 0 |
| 300,000 to 500,000 | 162; 166 | 3; 2 |
| Over 500,000, or about 60 Mbit/s | 81; 86 | 15; 19 |

That is far below the 200 to 400 Mbit/s that we had taken for a way's limit. These links mostly raised no
alarm, so we read it as short stalls of a tunnel, which overflow the queues of the heaviest ways
first. About 25 ways carry over 100 Mbit/s in every placement that we have seen, and those between the
routers of one core cannot be avoided.

Such a burst shows as a plateau in the longest delay, at 550 to 700 ms, and most seconds have one. So
300 ms needs either six seconds with no loss anywhere, or a resend within it, on paths whose round
trip alone is up to 300 ms. Repairing losses between two routers would do it here, where the real
round trip is 2 ms, but not on a real link of 30 ms. We did not build it.

### The last runs collapsed
On a third set of 51 machines, c2d5900 was overloaded from its first second in all four runs. Three with
the cut refused 2,938,168, 3,279,896 and 3,328,416 of 60 million, and one of 16 s with a partition 3,324,320.
It is the old pattern, in which flows leave their paths and the longer paths fill the lines:

| Half seconds from time 0 | 1 | 2 | 3 | 4 | 5 | Timeouts in the run; false ones |
| --- | --- | --- | --- | --- | --- | --- |
| Mean line in the run that held, Mbit/s | 814 | 854 | 930 | 1,044 | 997 | 174,637; 37,327 |
| In the first of these | 795 | 975 | 1,138 | 1,307 | 1,379 | 5,377,392; 2,565,961 |

Three things had changed at once, which was our mistake: the machines (14% more CPU in a bare test), the
speeds given to the plan, and the code. The code has more probes after a loss amid noise (82a687b) and a
batching wait that grows sooner and further (fdbc9ee, 30dc355).

We then ran c2d5900 and a build from about cd1b48a on two groups of 13 machines, and swapped them: 105
members, 750,000 a second for 8 s. All four runs were calm and refused nothing. The newer resent 1,064 and
10,058 messages where the older resent 145 and 4,629, and its hosts took 3 and 6% more CPU. That settled
nothing, so we alternated three builds at full size on a fourth set, with one plan. It was as slow as the
third in the bare test. Runs of 14 s and 28 million messages, with the cut at 8 s:

| Build | Refused | Unknown | Resent | False timeouts |
| --- | --- | --- | --- | --- |
| 51e7751 | 1,846,361; 1,413,388 | 2,164; 1,028 | 2.1; 1.8 million | 1.3; 1.0 million |
| d708109 | 1,053,845; 2,853,785 | 876; 15,733 | 1.6; 2.4 million | 0.6; 1.1 million |
| The same, with false notices counting as noise (a local patch, dropped) | 1,860,857; 2,498,180 | 5,297; 12,091 | 1.7; 2.3 million | 0.8; 1.1 million |

The build that had held every promise collapsed too, so our suspicion of the code was wrong; two runs each
cannot show a smaller difference. What remains is the machines and the flattened speeds, which both
collapsing sets had and which we did not separate. Either way the margin is thin, and a small shortfall
costs far more than its size, because flows still scatter.

In both runs of d708109, and in the run on 400 machines, one machine lacked up to 81 sessions at time 0. Where
the report gave a reason, it was that no path was known yet. We did not find why.

### Newer machines, and a lower rate
A fifth set of 51 had newer processors throughout, between 0.77 and 1.3 of their median in a bare test. On 5eb6fee:

| Offered /s | Wait | Seed, length | Refused | `worst_delay_ms` | Longest | Resent | Promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000,000 | 12 ms | 1, 30 s | 1,405 | Some were refused | 1.8 s | 0.7% | `failover_1s` broken 4 times |
| 2,000,000 | 9 ms | 2, 30 s | 0 | 958 | 1.3 s | 0.4% | Held |
| 2,000,000 | 6 ms | 1, 16 s | 7,016 | 784 | 1.6 s | 0.7% | See [below](#the-checker) |
| 1,400,000 | 6 ms | 1, 30 s | 0 | 1,971 | 2.5 s | 0.3% | `failover_1s` broken 28 times |

None collapsed, and no machine had less than one idle core over the 6 s that we sampled. We expected the lower rate to
show where 300 ms begins. It was the worst run: its slowest messages all went to the hosts of one member, in spells
of one to three seconds, with calm stretches of 130 to 180 ms between them. So neither the rate nor the wait sets the tail here.
We put it down to machines or tunnels that stall, since the kernels had dropped next to nothing when we looked after the first run.

Probes were 2 to 2.7% of the packets, and bytes per message 5% above those on one machine. We did not try fewer.

A partition of the busiest machine, 13 s into a run of 20 s at 10 ms, did tip this set over: 348,275 messages were refused, 140 ended
as unknown, and the longest delay was 5.3 s. It had fallen to 1.3 s when the load ended.

## Hundreds of machines
A run on 1,000 was planned (27 s of CPU, 4 MB packed) and rehearsed, but the machines were refused:
too little of our machine time was left. One run used 400: 64 of 2 cores for the busiest nodes, the fastest of them for the
very busiest, and 336 of 1. Idle tunnels close there, so a script kept them open. On 7af7158, at 12 ms:

| Offered | Delivered | Refused | Unknown | Median; longest | Promises |
| --- | --- | --- | --- | --- | --- |
| 60,005,827 in 30 s | 57,121,177 | 2,843,648 | 222,871 | 100 ms; 24 s | `failover_1s` and `busy_when_overloaded` broken |

It was overloaded before the cut, and stayed so without collapsing. We had expected the busiest router
to give way. Its machine carried 1.24 Gbit/s with a quarter of its two cores idle, and no machine of
two cores was full; 25 of one core were, with 0.3 of it stolen. A thousand machines would halve the load
of those, so that run may do better than this one. Messages were compared by count only
(`unreconciled`), and one machine lacked 47 sessions at time 0. The largest part had 41 KB.

The rehearsal, of 16 members at 350,000 a second on 10 machines of 2 cores and 30 of 1, was calm, with
no delay over 134 ms, until its cut. Then one way lost a fifth of its packets, and 23,875 messages were
refused. The forecast knows one detour for each flow, and on so few members that is a poor guess.

## The checker
`saved_segments_stay` was flagged in several early runs, up to 3,292 times. Those were two gaps in the
checker (66bdde7): link states that lasted under a second, and a withdrawal signed on another machine.
It has not been flagged in any run since.

`revoked_excluded_5s` was flagged 1,289 times in one run, whose cut ended 4 s after its load. A machine whose own messages
had settled no longer recorded the end of a fault, but went on checking lookups (f281d19, with a test). Every other promise held in that run.

## Wrong turns
- A ramp and two runs were spoiled by a `--start-at` that was too near. The full network needs 30 to 38 s.
- A way within one site carries four times as much in a bare test, and we weighed it so. In a lab it
  lost packets at 435 Mbit/s, since one stall of the tunnel overflows its queue.
- We rated machines up to 15% above the mean for their CPU, and the placement filled their lines by as
  much. Most lost packets then came from four of them. The last runs had such ratings flattened, but
  collapsed, so they do not say whether that helps.
- We expected the cut to decide `worst_delay_ms`. In a run at 1,000,000 a second the cut cost 250 ms,
  and the figure was 563, from a machine that stalled in the second before it.
