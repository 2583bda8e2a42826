# Memory over a long run

## The problem

In the [audit](audit.md), routers and replicas still gained 0.4 and 0.8 MiB in the second half hour, and `lab run`
about 1 MiB a minute. Resident memory cannot tell a leak from the allocator. So every process logged glibc's
`mallinfo2` every 20 s, through a preloaded library, and heaptrack was attached to a few for some minutes after the warm-up.

## What it was

None was a leak.

| Process | Cause | Now |
| --- | --- | --- |
| Router, replica | Each next hop's queue kept the size of its largest burst, also for hosts long gone, up to 256 queues. The receive buffer's 2 MiB were touched page by page | Both are freed once a minute |
| Router, replica | glibc returns only the end of its heap | `malloc_trim` once a minute. Not in hosts: that heap is the application's |
| Replica, host | The memory of good signatures fills for hours, to 2.7 MB. Found by reading; it was small in the profiles | A generation goes when its segments have expired |
| `lab run` | Each flood freed a 2 MiB buffer in a thread of its own, and glibc kept it in that thread's heap | Large blocks are mapped on their own |

We had suspected the checker's memory of signatures for `lab run`. It held 0.3 MB of the growth; it is now cleared every
5 minutes. Two cures failed before the right one: `malloc_trim` leaves the end of other threads' heaps alone, and starting
each event's thread only when it is due still went round all the heaps, which the scraping threads had made.
With 48 floods in 150 s, `lab run` grew to 95 MiB on `90dda6e`, and stays at 8 MiB with `9b789e9`.

## The long run

Mean anonymous MiB of the processes that lived through the audit's seed 4001, on cores shared with compilers.
The base run was stopped after 18 minutes and drew other faults; the audit's own table has an hour.

| Minutes | 0-5 | 10-15 | 15-20 | 20-25 | 30-35 | 35-40 | 40-45 | 45-48 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Router | 1.6 | 2.2 | 2.3 | 2.4 | 2.5 | 2.4 | 2.6 | 2.7 |
| Replica | 2.8 | 3.4 | 3.6 | 3.6 | 3.7 | 3.9 | 3.9 | 3.9 |
| Host | 3.8 | 4.3 | 5.2 | 5.3 | 6.3 | 6.3 | 6.3 | 6.3 |
| `lab run`, before `9b789e9` | 7 | 13 | 15 | 19 | 26 | 31 | 36 | 37 |

That is the code of `c19c966`. On `90dda6e`, routers and replicas were both at 4.3 MiB by minute 18, and rising.

**Nearly flat, and not proven flat** by that run. Routers and replicas each gain 0.3 MiB from minute 20 to 48. A router's figure now
rises and falls with the last minute's bursts. Replicas' bytes in use stood still for the last 13 minutes; what they gained before
is not traced. Hosts keep their high-water mark. `lab run` has had no long run since its fix.

## Two hours, by owner

Later audits still failed on memory: between minutes 10 and 30, replicas grew by 15 to 21% and tunnels by 13 to 24%. So de849a6 ran the audit's
seed 11003 (`--heavy 50 --no-wait`: 27 members, 2,250 faults) for two hours with jemalloc preloaded, and every process dumped a sampled heap profile
each five minutes. The machine was shared and often starved, which makes bursts larger. Mean live KiB of the processes that lived throughout:

| Process | Owner | Minute 10 | 30 | 60 | 90 | 120 |
| --- | --- | --- | --- | --- | --- | --- |
| 6 replicas | All | 5,040 | 5,525 | 5,729 | 5,763 | 5,809 |
| | Segments and cached sets | 1,439 | 1,757 | 1,770 | 1,650 | 1,753 |
| | Trust material | 165 | 244 | 355 | 456 | 474 |
| | Connections | 632 | 664 | 625 | 679 | 696 |
| 16 routers | All | 3,641 | 3,892 | 4,297 | 4,199 | 4,447 |
| | **The log of recent senders** | 553 | 667 | 1,073 | 1,116 | 1,201 |
| | Send queues | 324 | 461 | 395 | 321 | 490 |
| 2 tunnels | All | 4,003 | 4,457 | 4,540 | 4,603 | 4,717 |
| | Segments and paths | 224 | 503 | 474 | 473 | 509 |
| | Trust material | 179 | 286 | 349 | 456 | 455 |
| | Send queues | 779 | 827 | 867 | 867 | 867 |
| 2 gateways | All | 6,210 | 6,396 | 6,506 | 6,590 | 6,657 |
| | Trust material | 164 | 290 | 369 | 442 | 441 |
| | **Send queues** | 2,955 | 2,955 | 2,960 | 3,011 | 3,011 |
| 2 hosts, the last to be killed | All | 4,200 | 4,499 | 4,538 | 4,715 at 85 | |
| | Trust material | 129 | 146 | 226 | 370 at 85 | |

Each total includes a receive buffer of 2,560 KiB. A sample stands for 32 KiB, or 8 in tunnels and gateways, so differences under 100 KiB mean little.

**Nothing leaks.** Three things grow:

| What | Why | Bound, or fix |
| --- | --- | --- |
| Segments and cached sets | Detours and wider sets are fetched as faults come | Level from minute 30. A replica's cache holds 128 MiB at most |
| Trust material | The audit revokes a host about every 40 s: some 160 in all, at about 2 KB each | Fixed counts, in [trust.md](../docs/reference/protocol/trust.md) |
| Buffers that keep the size of their largest burst | Hosts never freed their send queues. Each of a router's 14 slices of recent senders met the largest burst in turn | Hosts now free theirs once a minute, and a slice that was mostly unused is halved |

With that, the routers' log holds 62 KiB at minute 5 of the same seed, against 790. That run went no further.

**The rest is the allocator's.** The same seed under glibc, with `mallinfo2` logged each minute. KiB in use, and anonymous resident KiB:

| Process | de849a6, minutes 10-15 | 25-30 | With hosts' fix, 10-15 | 25-30 | 55-60 |
| --- | --- | --- | --- | --- | --- |
| Replica | 4,833; 4,336 | 5,232; 4,844 | 4,800; 4,196 | 5,190; 4,687 | 5,489; 5,186 |
| Gateway | 5,736; 9,158 | 6,161; 9,397 | 3,202; 8,000 | 3,359; 8,082 | 3,878; 8,567 |
| Tunnel | 3,820; 3,256 | 4,192; 3,717 | 3,756; 3,094 | 3,965; 3,496 | 3,532; 3,034 |

The fix frees a gateway's queues, and gateways and tunnels now trim their heaps as routers do. Resident memory falls by 13% in gateways and by 5% in tunnels, whose
queues are always in use. A gateway still holds 4 to 5 MiB that are free, probably at the ends of its threads' heaps. In a replica, resident memory
grows about a quarter faster than the live heap. **A replica's first half hour still adds about 12%,** close to the audit's 15%: its caches fill.

A wrong guess: the router's growth was booked to the function that receives packets, into which the log is inlined, and we took it for send queues
that were sampled just before their minute was up. The sizes of the blocks, 256 notes each, gave it away.

## The rich topology, by owner

The audit's seed 12001 (`--rich --heavy 100 --no-wait`) on 46c8a82, under glibc. A preloaded library noted the stack of one allocation in every 8 KiB,
in a shared mapping, which the audit does not count as private. Mean KiB of the processes that lived throughout:

| Process | Owner | Minutes 10-14 | 25-29 |
| --- | --- | --- | --- |
| 6 replicas | Anonymous resident | 19,516 | 23,713 |
| | All that is live | 12,254 | 15,399 |
| | **Segments in cached sets** | 7,871 | 10,310 |
| 2 gateways | Anonymous resident | 8,493 | 9,258 |
| | **In the threads' heaps** | 6,677 | 7,675 |
| | All that is live | 1,911 | 1,791 |
| 22 hosts | All that is live | 1,845 | 2,337 |
| | Segments | 773 | 991 |

So three quarters of a replica's growth was its cache, and all of a gateway's was the allocator's. [KN-15](bugs/kn-15-memory-grew.md) has the two fixes.
With them, the same seed's replicas had 10,173, 9,898, 11,159, 12,367 and 11,773 KiB live in the five periods from minute 5. Their resident memory still grew by 22%.

## What followed the machine's load

Seed 12001 again, sampled in the same way, before and after the first two changes of KN-15's third fix. Mean KiB in minutes 11-15 and 25-29.
The machine's load was between 35 and 300, and not the same in both runs.

| Process | Owner | Before | After |
| --- | --- | --- | --- |
| 53 routers | Anonymous resident | 3,547; 4,104 | 2,341; 2,318 |
| | All that is live, mostly send queues | 1,315; 1,587 | 602; 570 |
| 2 gateways | Anonymous resident | 4,985; 5,428 | 3,476; 3,974 |
| 2 tunnels | Anonymous resident | 3,232; 3,918 | 3,008; 3,437 |
| | Segments | 152; 591 | 187; 482 |
| 19 hosts | Segments | 825; 964 | 535; 646 |
| 6 replicas | Anonymous resident | 15,663; 16,426 | 15,405; 17,536 |
| | Segments in cached sets | 6,702; 6,203 | 6,787; 7,655 |

A replica's live heap is level, and moves by a tenth with the whole sets that it is asked for. Trust material is the only owner that grows all the time, by 13 KiB a minute in each process.
