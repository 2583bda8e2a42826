# The peak on many small machines

**The target, 2,000,000 messages a second with a worst delay of 300 ms, was missed by a wide
margin.** No run on many machines kept every promise across the cut.

All runs are of the full-size peak workload, seed 1, on virtual machines whose traffic goes through
tunnels that use their own cores. The machines differ in speed, and some lost 15% of their time to
other tenants. Their clocks were up to 52 ms apart; corrected, delays are right to 5.5 ms.

## Runs with the cut
| Machines | Offered /s | Delivered /s | Refused; unknown | `worst_delay_ms` | Longest | Cores used |
| --- | --- | --- | --- | --- | --- | --- |
| 30 × 8 cores | 2,000,000 | 1,053,000 | 28,304,100; 127,185 | rest of the run | 5.5 s | 82 |
| 30 × 8 | 800,000 | 799,700 | 13,445; 0 | 536 | 3.0 s | 67 |
| 74 × 3, replicas piled up | 2,000,000 | 938,000 | 31,624,440; 364,882 | rest of the run | 7.8 s | 72 |
| 74 × 3 | 800,000 | 775,000 | 742,213; 5 | rest of the run | 5.1 s | 61 |
| 74 × 3 | 600,000 | all | 0; 0 | 371 | 717 ms | 56 |
| 74 × 3 | 600,000 | all but 199 | 199; 0 | rest of the run | 2.3 s | 57 |
| 74 × 3, started too late | 600,000 | all | 0; 3 | 362 | 5.0 s, at time 0 | 54 |
| 74 × 3, a machine cut off too | 600,000 | 596,000 | 119,274; 1,703 | rest of the run | 5.3 s | 61 |

The first two are of a7b4dc2 and the rest of 782f654. One refused message near the cut makes
`worst_delay_ms` the rest of the run. None was lost or duplicated, though at 2,000,000 most could be
compared only by count. "Cores used" leaves out the tunnels, which took about as much again.

The last run went wrong at the cut already. Twelve seconds later the machine with the busiest router
was partitioned off for 6 s. Of the five slowest messages, four were for endpoints on it,
but one, at 5.2 s, was for one elsewhere, against a target of 1 s.

## Ramps
The rate rose every 3 s, with no cut. Each line is one run.

| Setting | Highest step with no delay over 1 s | Longest delay there | First step that failed |
| --- | --- | --- | --- |
| As it is | 800,000 (600,000: 158 ms) | 629 ms | 1,000,000 |
| ISO 20022 sizes only | 500,000 | 206 ms | 600,000 |
| `--underlay-mtu 1500` | 300,000 | 179 ms | 400,000 |
| `--plain` | 200,000 | 190 ms | 300,000 |

The last three had the replicas piled up (see placement.md), so they may be low.

## What binds
Our guess after the first two runs was bytes: about 1.2 Gbit/s per machine. So we went from 30
machines to 74 and priced bytes higher in the placement. It gained nothing. The first reason was our
own: that price piled replicas onto a few machines. With that mended the ramp still broke between
800,000 and 1,000,000, so the limit is not a machine's line alone. We did not find what it is.

What the runs do show is a cliff. Just below it the longest delay is 160 ms; just above it, and
after a cut near it, there are up to millions of timeouts, on the 74 machines mostly false alarms,
and up to a tenth of the messages are resent. Two of the four runs at 600,000 tipped at the cut and two did not; the two
that tipped made over 400 lookups, the others 5 and 6. That loop is the next thing to look at.

## The other workloads
One run each of e68e8cc on the 74 machines, at their own 100,000 messages a second, to see whether
lack of CPU is all that makes them miss on one machine. It is not.

| Workload | Delivered | What missed |
| --- | --- | --- |
| Bad day | all 6,001,410 | One message took 1,065 ms when the busiest router froze. Every other promise held |
| Rollover | all but 381, refused | Keys kept: recovered in 762 ms. Keys replaced: 7,961 ms against 5,000, with a delay of 1,895 ms. The cut 12 s later caused 3,309 lookups and delays up to 2.7 s |

The bad day's one-way cut hit only 2 endpoints: the plan took the flows to be back on a link 1 s after
its earlier fault had ended. A plan now leaves such a link out for 5 s more; that has not been run.

## The checker
`saved_segments_stay` was reported broken in several of these runs, from 2 to 3,292 times, by a
replica that left a core segment out of an answer. Links flapped for under a second in the worst of
them, and the checker took link states from only five replicas, so it may have missed a short, real
revocation. It now takes them from the replica that it asks. That was one of two gaps, both
since reproduced and closed; see [checker.md](checker.md#saved-segments-that-seemed-lost).

## A thousand machines
Not run: the one request for 1,000 machines was refused for lack of capacity. The plan for them is
written in a few seconds, and no more than that is known.

## Wrong turns
A ramp and two runs were spoiled by a `--start-at` that was too near or past. On these machines the
full network needs 30 to 37 s.
