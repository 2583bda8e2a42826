# The peak after cheaper hosts and replicas

**The problem.** 32 cores hold 1,000,000 messages a second, and the aim was 2,000,000 within 600 ms. **It is missed, and so is every other target.** What was kept saves about one core of 32.
[performance.md](../docs/performance.md) has the figures beside b8d33ca1. All here are of plain release builds on 32 AMD EPYC cores without AVX-512.

## What each change gained

| Change | By itself |
| --- | --- |
| [Replicas compare only what may differ](comparing-on-cause.md) | 0.6 of a core |
| [A calm message](a-calm-message.md) | 6 to 9% of hosts' time for each message. A lone host that receives probably pays a tenth more |
| [Cheaper comparisons of paths](comparing-paths.md) | A third of their instructions |
| [Routers in the batch class](taking-turns.md) | A tenth as many stalls of hosts at a cut |
| [A plan spreads a member's hosts, and waits may be 20 ms](a-fleet-for-the-peak.md) | 69 cores for 78 on many machines |

The wait follows the load, so routers spend what the others save. Together, in turn with the code before them, at 1,000,000 a second (stolen core-seconds in brackets):

| | 9b4edb0d | 63dafc09, which had two rules that were [taken out again](comparing-on-cause.md) |
| --- | --- | --- |
| Across the cut, ms | 663 (4), 571 (2), refusals (129) | 505 (5), refusals (111), 499 (9) |
| Refused | 0, 0, 114,850 | 0, 2,226,261, 775,268 |
| Cores of replicas; hosts; routers, in the first pair | 3.3; 11.5; 14.0 | 2.7; 11.2; 14.7 |

The last run's refusals were outside the cut's seconds, and are not explained. Without the two rules, five runs of six at 500,000 and 1,000,000 refused nothing, and the sixth lost 267 core-seconds.

Two changes looked good in small runs, and lost on a quiet machine:

| | Without | With |
| --- | --- | --- |
| [No review for a delay that batching explains](comparing-paths.md): across the cut at 1,000,000, ms | 428, 462, 534 | 505, 708, 464 |
| [Rescues first, with more copies](rescues-first.md): `small/spares`, nine runs | 337 to 385 | 344 to 741 |

## Where the time goes past capacity

d79e2140, one run each. No quiet machine was to be had, and the run at 3,000,000 was the least disturbed. The limit at 2,000,000 is [27 cores and 125 ms](where-the-time-goes.md).

| | 2,000,000 offered | 3,000,000 |
| --- | --- | --- |
| Delivered a second | 1,006,000 | 1,287,000 |
| Cores stolen; idle; idle for a disk | 3.4; 1.4; 0.04 | 0.9; 1.0; 0.02 |
| **Hosts: half; 90%; the last** | | |
| Ready, s | 67; 71; 80 | 50; 53; 59 |
| Slowest message of the first second, ms | 1,420; 1,992; 2,607 | 2,143; 2,427; 3,129 |
| Across the cut | 1,755; 2,132; 2,625 | 1,438; 1,588; 2,617 |
| In the other seconds | 3,985; 4,351; 5,763 | 3,681; 3,905; 4,644 |
| The last host's load, over the median's, in those three | 0.7; 1.6; 1.3 | 1.8; 0.7; 2.9 |
| **Messages, ms: late host + unsent + lost + links + nodes** | | |
| Typical | 224 = 44 + 27 + 0 + 19 + 135 | 223 = 43 + 29 + 0 + 18 + 133 |
| The slowest 1% | 2,132 = 1,080 + 533 + 172 + 20 + 327 | 2,174 = 1,302 + 479 + 146 + 20 + 227 |
| **Cores: computing; in the kernel; waiting for a core** | | |
| Routers | 5.0; 6.7; 71 | 5.4; 7.3; 60 |
| Hosts | 10.4; 2.2; 265 | 11.6; 2.3; 261 |
| Replicas | 2.4; 0.9; 65 | 2.3; 0.9; 54 |
| Timeouts; of them false | 683,000; 617,000 | 579,000; 478,000 |

**Why the last were last.** All hosts are late together, and the last have no more work as a rule. Half of the slowest messages' time is a host's wait for a core.

## What stands in the way

1. **Hosts take 11 µs a message past capacity,** and get 14 cores. 2,000,000 a second would need 7.
2. **Most of the cost is fixed.** `trunk-stampede` offers 60,000 a second, and its routers still take 11 cores at a wait of 15 ms. That is [the kernel's work for each send and wake-up](a-routers-wake-up.md).
3. **A rescue is three trips of batching waits,** about 285 ms at 600,000 a second. So 250 ms needs shorter waits, and those need cores.

## Was 0.5 slower than its draft?

The draft, 8829f26e, is not in this history, so they were not timed again. [The one pair that took turns](release-0.5-figures.md) blames the machine.

Taking the store's leases out cost the storms little. With them (c9315115) and without (9b4edb0d), once each in turn: `rollover` refused 20,200 and 7,046, `trunk-stampede`'s replicas took 8.2 and 9.2 cores, and `bad-day` held every promise with both.

**Wrong guess:** that replicas and comparisons were five cores to be had. About a third of that was.
