# The peak on many small machines

The target is 2,000,000 messages a second on at most 256 cores, with a worst delay of 300 ms across
a cut. **That is missed.** The network now delivers 99.2 to 100% of that rate, but no such run kept
`failover_1s`. Every promise held in all four runs at 1,200,000, with worst delays of 239 to 732 ms.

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

## Results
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

## A thousand machines
Not run. A request for 1,000 was refused for lack of capacity, and so were later ones for 64 and for
36 small machines. The peak could not hold there in any case: the busiest router alone needs
1.3 Gbit/s, and a machine of one core carries about 0.4.

## The checker
`saved_segments_stay` was flagged in several early runs, up to 3,292 times. Those were two gaps in the
checker (66bdde7): link states that lasted under a second, and a withdrawal signed on another machine.
It has not been flagged in any run since.

## Wrong turns
- A ramp and two runs were spoiled by a `--start-at` that was too near. The full network needs 30 to 38 s.
- A way within one site carries four times as much in a bare test, and we weighed it so. In a lab it
  lost packets at 435 Mbit/s, since one stall of the tunnel overflows its queue.
- We expected the cut to decide `worst_delay_ms`. In a run at 1,000,000 a second the cut cost 250 ms,
  and the figure was 563, from a machine that stalled in the second before it.
