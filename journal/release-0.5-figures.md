# The figures of 0.5, and what tips the peak

[performance.md](../docs/performance.md) has the tables. This entry has what they leave out. The build is 533bea80, whose profile was trained on a machine with a load of about 150.

## Every full-size run on the machine with AVX-512, in order

| Build | Offered a second | Refused | Across the cut; longest, ms | Median | Cores | Batching wait | Core-seconds stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5 | 2,000,000 | 15,697,632 | Refusals; 4,579 | 182 | 29.8 | 44 | 21 |
| 0.5 | 1,000,000 | 185,479 | 662; 2,163 | 74 | 28.3 | 19 | 58 |
| 0.5 | 1,500,000 | 1,249,614 | Refusals; 2,649 | 107 | 29.7 | 30 | 14 |
| 8829f26e, no profile | 1,500,000 | 1,780,966 | Refusals; 2,812 | 124 | 30.2 | 38 | 1 |
| 0.5, no profile | 1,500,000 | 64,278 | Refusals; 2,004 | 102 | 29.7 | 33 | 10 |
| 0.5 | 1,000,000 | 0 | 535; 535 | 58 | 28.0 | 17 | 1 |
| 0.5 | 1,500,000 | 2,953,449 | Refusals; 3,139 | 135 | 30.4 | 38 | 18 |
| 0.5 | 1,000,000 | 0 | 880; 880 | 68 | 28.3 | 20 | 3 |
| 0.5 | 2,000,000 | 7,554,224 | Refusals; 3,358 | 164 | 31.1 | 48 | 3 |
| 0.5 | 1,500,000 | 3,624,594 | Refusals; 4,416 | 128 | 30.2 | 42 | 11 |

**These are far worse than [8829f26e's on another day](where-the-time-goes.md#the-first-run-that-held-at-2000000).** The one pair that took turns says that the machine is the cause: here that commit refused 1.8 million at a rate which it had held.
The best run at 1,500,000 had no profile. One run cannot tell a poor profile from a quiet minute.

On the other machine, in turn at 500,000, the delay across the cut is no better than 0.4's, although the median is 30% lower. Lookups offered the cut link for 2.0 to 2.1 s, against 1.7.
Hosts took 8.2 to 8.5 cores against 9.9, and replicas 2.4 against 3.6. Routers spent what those saved, on a wait of 12 ms for 17. Other tenants took 63, 11 and 22 core-seconds from 0.5, and 130, 1 and 7 from 0.4.
The tables that 0.4 was released with are in 7ac72b3e's `docs/performance.md`.

## Where the time goes at 1,000,000

The best run. The floor across the cut is about 125 ms.

| Mean, ms | Delay | Host late | Unsent | Until the try that arrived | Links | Nodes |
| --- | --- | --- | --- | --- | --- | --- |
| Typical | 58 | 11 | 1 | 0 | 8 | 39 |
| The slowest across the cut | 492 | 10 | 0 | 326 | 46 | 112 |
| The slowest of the run | 464 | 20 | 218 | 86 | 34 | 106 |

Routers took 15.4 cores, 9.4 of them in the kernel, hosts 9.5 and replicas 2.6. Calm seconds' slowest message took 270 ms, and the first second's 508.

## The link states tip it, and not the cut

In the first run at 1,500,000, nothing was refused from the third second until 12 s, 2 s after the cut. Then 1.2 million were, in 4 s, and 58,000 more after the repair. The first run at 1,000,000 refused only from 21 s to 24 s.
Those are the seconds in which the signed link states arrive. `perf` on 8829f26e at 2,000,000 a second shows what they cost:

| Cores | 4 to 8 s | 11.5 to 14.5 s | 20 to 22 s |
| --- | --- | --- | --- |
| Replicas | 3.0 | 5.9 | 4.5 |
| Hosts compare paths | 1.8 | 2.6 | 3.0 |
| Hosts' directories | 0.05 | 0.6 | Not among the largest |

So the news costs 3 to 4 cores for about 3 s, and the batching wait leaves 2 to 4 spare. That run was past capacity, so the split may differ below it.
**Next:** find what replicas do with two links' states for 8 core-seconds. Only a quarter of it is lookups, and a tenth signatures.

**Wrong guess:** that the cut itself is the hard second. Work on timers and batching went there, while the collapses began 2 s later.

## `bad-day`

It had held in three runs of three on 8829f26e, and lost its expected failure for that. In the release's one run, a flow lost a message when nodes were killed, and used that link again 4.4 s later. No message took over 788 ms. The expected failure is back.
