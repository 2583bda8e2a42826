# A thousand replicas that yield

**Problem.** When all 1,260 replicas of `bad-day.yaml` restarted, payments took 2.5 s and 14,365 were refused. Release 0.3 refused none.

**How I knew.** `perf record` of all cores, by role, thread and second. The runs play only that workload's last two events: all replicas are away for 5 s, and the busiest router for 6.
Every figure is one run, most with frame pointers, on 32 cores without AVX-512. So only large differences count.

## The cause

A restart costs about 190 processor seconds, and its profile is flat. A third is reading folders and stores: 50 ms a replica, of which a third checks trust material's signatures and a tenth is page faults.
Then come 15,000 handshakes, hardly one of them in vain, and the lookups that refill the caches. What runs before ranks are set was a suspect, and is 5 s of the 190.

So the work is needed, and its rank was wrong, in two ways:

- **Shares add up.** A worker at niceness 15 weighs 36, and a small host at 14 weighs 45. With 40 workers for each core, that host got a thirtieth of one.
- **Doors did a third to a half of the work,** at niceness 5, which outranks nearly every host. In 0.3 all of a member's replica ran at 17.

One replica beside its member's hosts has neither problem, so the cure is the lab's. **A deployed replica ranks as before,** but for the thread that renders its pages, which now ranks with the worker.

## The rule

From 512 nodes on a machine, members' workers run in Linux's idle class, and their doors at 13. Cores' replicas keep their ranks: with their workers idle too, cores finished loading last, and callers moved to their standbys.
Smaller labs stay as they were, since the idle class gets next to nothing beside a compiler.

| | Longest delay after the restart, ms | Refused | `busy_when_overloaded` broken | Cores stolen |
| --- | --- | --- | --- | --- |
| Before | 2,861 | 31,368 | 2,034 | 0.5 |
| A: handshakes wait for the worker | 4,715 | 53,950 | 2,800 | 1 to 3 |
| A, and all workers idle | 574 | 0 | 1,910 | 0 |
| That, and members' doors at 13 | 623 | 0 | 1,183 | 0 |
| **The rule,** on a second machine | 1,339 | 75 | 1,604 | 1.2 |
| The rule, and B: a starved replica dials slowly what no path waits for | 889 | 0 | 540 | 0.8 |

Nearly all of those breaks are lookups that had no answer within 5 s. Such a machine needs about 10 s for the restart's work, whoever goes first.

The whole `bad-day.yaml`, with the rule and on a third machine, took 884 ms and refused 132, so **it still misses 800 ms and none.** Only `busy_when_overloaded` broke, 1,371 times.

## At the peak

| `peak-cut.yaml`, 500,000/s | Across the cut, ms | Median | Replicas' cores | Ready, s | Cores stolen |
| --- | --- | --- | --- | --- | --- |
| Before | 444 | 60 | 3.5 | 58 | 0 |
| The rule | 455 | 67 | 4.0 | 56 | 0.4 |
| Before, for 20 s with no repair, on the third machine | 402 | 69 | 3.9 | 58 | 0 |
| The rule there, seeds 1 and 2 | 382; 364 | 67; 63 | 4.1; 4.0 | 54; 55 | 0 |

**The rule gains the cut nothing that shows, and it has a price.** The first second's longest delay is 648 to 718 ms, against 561 and 573; I did not find why.
Lookups' 99th percentile is 442 to 496 ms, against 248 and 311, and a run has about 220 more changes of a replica's role.
At 1,000,000 a second, which is past capacity, replicas stayed at 3.7 cores with it.

In a calm second, three quarters of the replicas' time is the doors': QUIC, system calls and waking, with no function above a tenth. They take 6 to 9 cores for 100 ms on each heartbeat, and 1 or 2 between.
I did not spread that, since [reports are fresh because they share a tick](cost-of-freshness.md). After the cut replicas take 2 cores more, mostly workers that renew views and check segments.
The lab also reads all replicas' metrics within 0.9 s, just before each event and 5 s after it, for about a core.

`carrier-outage.yaml` at 500,000 a second tipped at the kill, with 2 cores stolen, and refused 2.9 million. Replicas then took 6 cores, and hosts 12, of which `judge` and `plan` were the largest part.
So that run says nothing of the carrier's return.

## Not kept

| Option | Why not |
| --- | --- |
| A, [the patch](patches/handshakes-after-the-worker.patch) | No gain that shows. I had guessed that doors repeat handshakes because they no longer feel the worker's waits. The counters show none repeated |
| B, [the patch](patches/easing-when-starved.patch), with `X_EASE=1 X_HS=1` | It put off 3,900 handshakes of 15,000, and lookups were back 1.3 s sooner. But a parent offers trust news on the connection that it dials, and cores flood on theirs |
| The idle class for every worker | Not tried outside the lab. Beside one busy program a worker would get a three-hundredth of a core, and not a tenth |

**Next:** B for peers alone. A start also verifies its folder's TRCs twice, and reads its own several times. And 18 processor seconds went on segments' signatures that the memo should have spared; I did not find why.
