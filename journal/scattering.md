# What turns one slow hop into refusals

## The problem
At 2,000,000 messages a second on about 125 virtual machines of 4 cores, every sender so far refused tens or hundreds of
thousands of messages, with half of the CPU idle. [We had blamed](stolen-machines.md) the few machines that lose cores to other tenants.

This time each machine was sampled ten times a second, and pinged the machines of its cores' other routers. Figures are single runs
of 12 or 14 s unless they say otherwise. Those in one table are from one set of machines.

## What the machines do
| Suspect | Found |
| --- | --- |
| The busiest routers | No. The busiest takes 0.2 to 0.4 of one core, and its machine carries 1.2 Gbit/s with pings of 2 to 3 ms |
| The lab's own processes | Hardly. They take 0.07 of a core on each machine. Asking all replicas for their counters each second raised the routers' waits by a quarter for 100 ms, and is gone |
| Our priority against the tunnel's | No. With the lab's session at the lowest priority for 2 s in every 4, the tunnel waited just as long |
| The virtual network | It takes about 130 of the 225 busy cores: 0.55 on each machine, and 1.3 for each Gbit/s |
| Too many nodes for one tunnel | On machines of 8 cores, [yes](placement.md#a-line-pays-for-each-node) |
| **A hop whose load steps up** | **Yes.** Its ping climbs to 200 to 900 ms and is back within 1 to 2 s, though neither machine is full. It happens at time 0 and on a cut's detours. We take it for the tunnel's TCP window opening, but did not look inside |
| **A machine that loses 1.5 to 2.5 cores** | **Yes,** none to three at a time, for minutes. A test of CPU a minute earlier missed them; the last run's stolen time finds them |

None of that is more than a local queue. The refusals came from what senders made of it.

## Scattering
Placement keeps the usual paths inside machines, so the sum of all traffic between machines shows how many flows have left theirs. It is 56 Gbit/s
when none has. A detour is longer and steps up the load on hops of its own, which then queue and move further flows.

A draft of the present sender reached 102 Gbit/s within 1.5 s of time 0, and stayed above 65. We counted why peers were off their own
path, and switched causes off, in a local patch:

| Sender | Sends off their path | Gbit/s: first 2 s; across the cut | Longest delay before the cut; after | Refused |
| --- | --- | --- | --- | --- |
| The draft | 30% | 70; 121 | 917; 3,815 ms | 150,091 |
| Other peers' losses do not count against a path | 25% | 68; 107 | 910; 2,587 ms | 27,643 |
| That; peers return to their own path; and none moves while timeouts prove false | 11% | 58; 98 | 483; 2,133 ms | 19,936 |
| That, ignoring routers' notices | 17% | 71; 104 | 1,479; 2,308 ms | 16,187 |

So the start could be calm, and the cut still doubled the traffic, although its links had carried a tenth of it. That was the copies: some 10,000
peers each sent their first 32 packets on two more paths, chosen to share nothing and so the longest. On a later draft, with one very slow machine:

| Sender | Gbit/s: before; across the cut | Refused |
| --- | --- | --- |
| The draft | 65; 92 | 7,749 |
| No copies once a notice has named the link | 69; 76 | 60,900, with a second slow machine |
| That; one packet copied on a rung; no shared blame; no bar on untried paths; unsteady sooner | 59; 65 | None |

The sender took most of the last row (1f31d39).

## Whole runs, old and new on the same machines
The peak workload for 30 s, MTU 9,000, a wait of 8 ms. Each run took the 128 of 138 machines of 4 cores that had lost least to other tenants
just before. They are in the order of running. "Final" is the sender of 12df491, built a few commits earlier.

| Build | Refused; unknown, of 60 million | Across the cut | 99%; longest | `failover_1s` broken | Endpoints hit | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| 69a2d2e | 2,945; 0 | Some were refused | 128; 1,438 ms | 159 times | 11,846 | 97 |
| 16f9847 | 73,796; 14 | Some were refused | 174; 4,527 ms | 2,939 times | 10,173 | 102 |
| Between 69a2d2e and final | 16,077; 0 | 1,337 ms | 131; 1,385 ms | 24 times | 12,165 | 95 |
| 16f9847 | 0; 0 | 1,113 ms | 118; 1,245 ms | Once | 9,960 | 92 |
| 16f9847 | 0; 0 | 968 ms | 130; 1,154 ms | Held | 10,855 | 96 |
| **Final** | 4,739; 0 | 880 ms | 124; 1,223 ms | Held | 11,206 | 93 |
| **Final** | 0; 0 | 816 ms | 114; 816 ms | Held | 11,994 | 93 |
| **Final** | 14,529; 0 | Some were refused | 130; 1,138 ms | 5 times | 9,844 | 95 |

**The target of three clean runs within 400 ms is missed.** The new sender's worst run is far better than the old one's, but it refuses in more runs.
The old one too did much better than on machines that were chosen by a test of CPU alone. Two things remain.

- **A cut's detours queue for 200 to 400 ms and lose packets.** The RTO then grows to 500 to 700 ms, so one loss costs 800 ms and two break the promise.
  Calm half seconds have a longest delay of about 200 ms.
- **The busiest peer's window.** It sends 3,700 messages a second. At 69a2d2e one burst of loss held it back for 8 s, in which batching counted as a queue.
  12df491 shortens that to 1 s. The same peer was still refused in the last run, on a machine that lost 0.8 of a core, so that was not all of it.

## A real partition
On another 123 machines, the busiest one (two routers and 11 replicas) was cut off from all others 8 s into a run, with the lab not told. One run, of the final build:
8,574 of 44 million messages were refused, none was lost or unknown, and the longest across the partition took 1,533 ms. The target is 600 ms on half the cores.
Five lookups went unanswered, which breaks `busy_when_overloaded`; we did not check whether they were put to the replicas that were cut off.

## Fewer cores
| Machines of 4 cores | Build, wait | Delivered | Unknown | Resent |
| --- | --- | --- | --- | --- |
| 85, not the best | Final, 8 ms | All but 79,364; longest 2,024 ms | 0 | 1.2% |
| 64 | 69a2d2e, 12 ms | 74% | 252,804 | 21% |
| Another 64, at the same time | 16f9847, 12 ms | 82% | 9,642 | 5% |

At 256 cores the machines are full, with 193 busy and 24 stolen. **There the new sender is worse than the old:** it had 17 million false timeouts to
2.4 million, and pushed 80 Gbit/s. A run on 1,000 machines was not made, since the smaller ones do not hold.

## Wrong turns
- We left machines out of one run and let them start the next at once, on the same addresses. Their checkers took the other
  network's certificates, and flagged 1,600 segments each. No machine that started in turn flagged any.
- We expected a few large machines to pool away the stolen cores. They filled their tunnels.
