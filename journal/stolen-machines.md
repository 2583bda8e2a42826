# Where the peak is late on virtual machines

The senders here are gone. [scattering.md](scattering.md) has the later trace and runs.

## The problem
At 2,000,000 messages a second on about 120 machines of 4 cores, the slowest message took over a second, and
nobody knew why: a message between machines had no story. We had blamed packet loss on the busiest ways.

Reports now have those stories ([measuring.md](measuring.md)). Beside each run we also sampled every machine twice a second,
and compared each link's packets out and in. All figures are single runs of the peak workload, most shortened to 14 s,
each pair on another set of machines.

## What we found
- **The kernels drop next to nothing.** Sockets and interfaces lost under 1,200 datagrams in each run that did not
  overload. Larger socket buffers would gain nothing.
- **The ways are tunnels over TCP,** so a way that is too full shows as a queue of 0.4 to 3 s first, and as loss
  later. In a run that does not overload, at most 20 of 5,000 links lose packets, and a handful lose most.
- **In every run one to five machines lose one to two of their cores to other tenants.** Apart from the cut, most of the
  slowest messages start on one, end on one or cross a core router on one. They change within a minute. A test just before
  the run finds those that are bad then, and we leave them out; others always took their place.
- **The first two seconds are the worst,** as the load starts all at once on those machines.
- **Between such spells** the slowest message of each half second takes 185 to 330 ms.

## What the sender's reaction costs
Placement keeps the usual paths inside machines, so any other path crosses about twice as many. The sum of all
traffic between machines therefore shows the reaction at a glance. The load alone needs about 55 Gbit/s.

| Sender | Machines | Gbit/s: calm; most | Probes, a second | Across the cut | Longest | Refused |
| --- | --- | --- | --- | --- | --- | --- |
| The old one, on machines that were not tested first | 120 of 4 cores | 59 on average | 84,000 | Some were refused | 3,519 ms | 78,276 of 60 million |
| The ladder as first written (c014955) | 116 of 4 | 54; 81 | 106,000 | Some were refused | 2,305 ms | 11,454 of 60 million |
| The same, with [room for the surge](placement.md) | 116 of 4 | 58; 77 | 122,000 | 683 ms | 1,158 ms | 1,451 of 28 million |
| With wider searches (f51178d) | 85 of 6 | never calm; 111 | 382,000 | Some were refused | 5,470 ms | 753,759 |
| False timeouts lengthen all RTOs, and a peer then stays on its path (a local patch) | 124 of 4 | 56; 64 | 71,000 | Some were refused | 1,884 ms | 4,171 |
| The same at a wait of 4 ms in place of 7 | 124 of 4 | 60; 70 or more | 133,000 | Some were refused | 4,564 ms | 41,477 |
| That, with a copy on one other path and half the budgets (just before 784446e) | 116 of 4 | 58; 66 | 26,000 | 957 ms | 1,371 ms | 9,211 |
| The same with datagrams of 60,000 bytes in place of 9,000 | 116 of 4 | 57; 64 | 27,000 | Some were refused | 1,497 ms | 13,582 |

In the second row the cut links had carried under 1 Gbit/s, and the searches of some 10,000 peers, each with a
few packets in flight, sent about eight times that. Staying on the path ended the spreading, but with real loss it cost
a whole RTO, which the copy wins back in part.

## What did not help
- **A batching wait that does not grow.** We suspected that its growth set off false timeouts. Without it the same
  plan refused 346,925 messages in place of 1,451, though one machine also lost more of its cores in that run.
- **Fewer, larger machines.** Each machine pays about a core for its tunnel whatever it carries, so we expected 6 cores
  to leave more spare. That run overloaded its ways with half the CPU idle; the sender of that moment may be to blame.
- **Larger datagrams.** They were a quarter fewer, and the delays the same.

One thing was the lab's own. It ranked quiet hosts far below routers, as suits one crowded machine, and on a full
small machine such a host waited 26 s of 30 for a core. Nodes that share a machine with few others now rank equally.

## Three whole runs
The target is every promise held three times of three, 400 ms across the cut and no message over 600 ms. **It is missed.**
These are of 91b4475, with datagrams of 9,000 bytes and a wait of 5 ms. Each used the 124 of 148 machines of 4 cores that
had done best in a test a minute before.

| Run | Refused; unknown, of 60 million | Median; 99%; longest | Endpoints hit | `failover_1s` broken | Resent | Cores | Machines that lost over a core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 279,592; 0 | 38; 203; 3,658 ms | 5,868 | 359 times | 0.7% | 109 | Two, one with the busiest core routers |
| 2 | 125,641; 0 | 40; 184; 4,510 ms | 5,969 | 8,660 times | 0.8% | 108 | Three, in spells |
| 3 | 986,860; 17,448 | 41; 492; 5,476 ms | 8,374 | 9,151 times | 1.2% | 115 | Two throughout, one of them over two cores |

Messages were refused near the cut in all three, so `worst_delay_ms` is the rest of the run. Every other promise held,
and nothing was lost or doubled. The first two hit fewer than the 8,000 endpoints asked for; the plan picks the links from a
forecast, and we suspect that flows had already left them for a slow machine's sake.

The old sender's two runs on another 120 machines had delivered everything, within 877 and 1,225 ms, with datagrams of 60,000 bytes and
no stalled machine in the first. On machines with stolen cores it refused 78,276 and 719,864. The two senders never met the same machines, so
**this does not show that the new one is better here, and it may be worse.** Its slowest messages now wait 2 to 4 s between two
tries. That looks like the host's window, which was added against overload, holding back resends when only one machine is slow. The next runs do not bear that out.

## Old and new on the same machines

One set of 120 machines of 4 cores, MTU 9,000, a wait of 5 ms, the builds in turn, each with its own `lab plan`. New is 5d24152, old is 16f9847.

| Build | Refused; unknown | 99%; longest | `failover_1s` broken | Endpoints hit | Cores |
| --- | --- | --- | --- | --- | --- |
| New | 73,536; 0 | 201; 3,082 ms | 35 | 6,252 | 111 |
| New, never in a storm (one line changed, not committed) | 93,082; 0 | 219; 2,697 ms | 8 | 3,915 | 111 |
| Old | 248,589; 303 | 190; 5,422 ms | 3,213 | 10,277 | 113 |
| New | 291,053; 183 | 324; 5,379 ms | 4,294 | 4,369 | 112 |
| Old | 21,741; 0 | 199; 2,755 ms | 0 (932 ms across the cut) | 10,734 | 113 |
| New | 231,344; 0 | 311; 3,493 ms | 976 | 4,926 | 113 |
| Old | 115,607; 0 | 209; 4,307 ms | 867 | 11,895 | 111 |

Neither build carries the peak cleanly on these machines, and runs of one build differ more than the builds do. **The new one is no better here,** although its cut hit half as
many endpoints: the plan's forecast of the busiest links no longer matches the paths that senders take. That has to be mended before such a run counts.
Switching off the host's reaction to storms changed nothing in one run, so it is probably not what holds resends back.

## 256 cores
On 51 machines of 5 cores the network overloads in its first second and stays so (297f372, a wait of 10 ms). With
the cut it delivered 45% of the messages, and with the busiest machine stopped 52%. Traffic between machines rose from 50 to
75 Gbit/s, hosts took 75 cores in place of 40, and replicas 15 in place of 5. No message was lost, doubled or
handed over late. The old sender delivered 90 to 100% on such machines ([many-machines.md](many-machines.md)), so
past capacity the new one is worse: 40 million timeouts shrank no host's window enough.

With a host that holds back when second tries fail towards many peers (9c3111e), the same two runs on other machines delivered 76% and 78%, and
left 12,567 and 10,499 unknown in place of millions. Traffic then swings between 40 and 77 Gbit/s every four seconds, with a quarter of the CPU idle.
