# Where the time goes in the main job

**Method.** `tessa lab run peak-cut --rate N --time`: all 420 members and 25,000 endpoints, for 30 s, with the cut at 10 s. [The lab's page](../docs/reference/lab.md#where-the-time-went) defines each figure.
It ran on one quiet virtual machine of 32 AMD EPYC cores without AVX-512, which is not the brief's fleet; [the full rate on 51 machines](the-peak-with-witnesses.md) has its own table. So "machines" below are the 512 host processes, the 904 routers and the 1,260 replicas.
One run a column. The code is that of a3610eef with this report, built without link-time optimisation.

**How the limits are counted.**

- *Processors.* A C program has a process for each router and member, the same topology, law of flows and sizes, real sockets, full datagrams, AES-GCM, hop MACs and receipts.
  It has no recovery, keepalives, link delay or replicas. It ran on the same machine between these runs, with fixed batching waits of 8, 12 and 24 ms.
- *Delay.* The longest shortest path has 46 ms of links. A message that is lost at the far end of one needs the way there, the router's notice back, and a way round:
  about 125 ms, with no time for batching or for doubt. Across a cut no sender does better without sending twice.

| | 500,000 a second | 1,000,000 | 2,000,000 |
| --- | --- | --- | --- |
| **Result** | Every promise held | 36% refused, two promises broken | 62% refused, two broken |
| Worst delay across the cut, ms (limit 125) | **417** | 4,329 | 5,476 |
| Delivered a second | 500,000 | 641,000 | 757,000 |
| Cores; the limit at that offer | 27.4; 16.6 | 31.8; 19.9 | 31.8; 26.9 |
| µs for each one delivered; the limit | 55; 33.8 | 50; 20.3 | 42; 13.8 |
| **Hosts: half; 90%; the last** | | | |
| Ready, s | 48; 50; 58 | 41; 43; 53 | 42; 44; 53 |
| Slowest message of the first second, ms | 295; 367; 579 | 1,414; 2,920; 5,028 | 2,394; 3,044; 3,754 |
| Across the cut | 236; 278; 417 | 2,904; 3,584; 4,329 | 4,440; 4,765; 5,476 |
| In the other 23 s | 285; 346; 419 | 3,327; 3,771; 4,759 | 4,021; 4,319; 5,444 |
| The last host's load, over the median's, in those three | 0.9; 1.3; 3.1 | 1.6; 1.7; 1.6 | 1.1; 2.1; 2.3 |
| **Messages, ms: late host + unsent + lost + links + nodes** | | | |
| Typical | 61 = 11 + 1 + 0 + 9 + 40 | 240 = 38 + 75 + 0 + 18 + 109 | 331 = 40 + 156 + 0 + 16 + 118 |
| The slowest 1% | 177 = 30 + 19 + 2 + 31 + 96 | 1,989 = 724 + 499 + 302 + 17 + 447 | 2,557 = 1,615 + 590 + 88 + 19 + 245 |
| The slowest flows across the cut | 303 = 54 + 44 + 81 + 39 + 85 | 3,991 = 2,032 + 1,272 + 238 + 18 + 431 | None had a trail |
| The slowest flows of the run | 405 = 62 + 172 + 6 + 28 + 137 | 4,317 = 502 + 541 + 2,395 + 21 + 859 | One had |
| **Cores: computing; in the kernel, mostly sending; waiting for a core** | | | |
| Routers | 5.3; 8.3; 43 | 5.3; 7.7; 62 | 5.5; 7.7; 67 |
| Hosts | 7.9; 1.9; 88 | 11.8; 2.0; 351 | 12.1; 2.2; 380 |
| Replicas | 2.4; 1.0; 53 | 3.3; 1.0; 108 | 2.7; 0.9; 91 |
| Idle; idle for a disk; stolen | 4.4; 0.01; 0.05 | 0.4; 0; 0.02 | 0.4; 0; 0.01 |
| **A host's time: running; waiting for a core; asleep** | 2%; 17%; 81% | 3%; 69%; 28% | 3%; 74%; 23% |
| A router's | 1.5%; 5%; 94% | 1.4%; 7%; 92% | 1.5%; 7%; 91% |
| The batching wait that they sleep for, ms | 17 | 34 | 36 |
| Page faults a second in routers; hosts | 20,000; 4,000 | 54,000; 33,000 | 68,000; 46,000 |
| Hosts' disk traffic, MB/s | 0.06 | 58 | 102 |
| Timeouts; of them false | 36,000; 9,600 | 830,000; 782,000 | 482,000; 437,000 |

The kernel's counts are for the whole 30 s, and not only up to the 90%. The tail is too short to move them.

## Why the last were last

- **No machine is slower, and the last hosts have no more work to speak of.** It is another host in nearly every run and phase. They waited: for a batch to gather, for a core, or for a probe's answer.
- **At 500,000 the cut is hardly the worst thing.** The slowest message of a calm second takes 210 to 420 ms. Finding the cut is 81 ms of the slowest flows' 303; batching and waits for a core are 139.
  The very slowest message of that window was due 3 s after the cut.
- **The run's slowest had not left yet.** They spent 172 ms unsent, which is a liveness probe's round trip. Most are of the first second, when every lease has ended.
- **From 1,000,000 the hosts starve.** Routers keep their 13 cores, although they carry only a third more than at 500,000, and hosts get 14 while 351 of them wait.
  Nineteen timeouts in twenty are then false. The hosts' disk traffic is the lab's own notes, which its collector reads too late.

## What follows

1. Machines are busy, so give each less to do. The wait is a set point that follows the load, so every core that is saved also shortens each of a path's seven to ten waits.
2. On this machine the limit at 2,000,000 is 27 of 32 cores, before replicas and the checker. **That rate needs the product to be within a tenth of a program that does no recovery,** or a faster or larger machine.
   1,000,000 leaves it 1.4 times the limit, and 500,000 is at 1.65 times now.
3. 150 ms across the cut needs waits of about 2 ms, at which the limit itself does not fit 32 cores. That figure belongs to many machines.
4. The collapse is the sender's, and comes before the processors' true limit: a profile-guided build delivered a full million in the fifth second, and then fell to 650,000.

## After growing batches, cheaper hosts and a share for trouble

The profile-guided build of e450200e, on another such machine, three runs a rate in turn with 7ac72b3e. **All six held every promise,** and none lost or doubled a message.
Other tenants took 48 core-seconds of the first pair of runs, and 3 of each other pair. The limits are those above, and were not run again.

| | 500,000 a second | 1,000,000 |
| --- | --- | --- |
| Worst delay across the cut, ms (limit 125; targets 250 and 450) | 316; 269; 282 | 537; 390; 541 |
| The same for 7ac72b3e | Collapsed with 127 core-seconds stolen, and refused 1.7 million; 395; 441 | Not run |
| Refused | None | 2,131; 0; 0 |
| Longest of the run, in its first second | 548; 543; 444 | 758; 579; 583 |
| Cores; the limit | 26.8; 16.6 | 28.2 to 28.5; 19.9 |
| **The third run** | | |
| Hosts across the cut: half; 90%; the last | 167; 225; 283 | 276; 361; 541 |
| Typical: late host + unsent + lost + links + nodes | 46 = 8 + 0 + 0 + 7 + 30 | 71 = 13 + 1 + 0 + 10 + 47 |
| The slowest flows across the cut (35; 4) | 250 = 8 + 5 + 142 + 47 + 47 | 434 = 12 + 0 + 275 + 49 + 98 |
| Routers' cores: computing; in the kernel; waiting for one | 5.1; 10.1; 41 | 5.2; 9.5; 40 |
| Hosts' | 6.0; 2.0; 64 | 8.2; 1.9; 80 |
| The batching wait, ms | 13 | 22 |

**What stands in the way.** The cut now sets the figure: over half of the slowest messages' time passes before the try that arrives. Routers take 15 cores at either rate, two thirds of them in the kernel.
Shorter waits at a cut [made it worse](short-paths-wait.md), since the machine has no processor to spare for them.

## After patient links, moves that are undone, and shedding

1a494fe0 and b8d33ca1 in turn, **one run each,** with thin link-time optimisation and no profile, on a quiet machine of 32 cores with AVX-512. None lost or doubled a message, or left one unknown.

| `peak-cut` | 500,000 a second: new; old | 1,000,000: new; old | 2,000,000: new |
| --- | --- | --- | --- |
| Promises | All held | All held | `failover_1s` broken |
| Worst delay across the cut, ms | 290; 443 | 629; 512 | 4.8 million refused; the longest took 3,338 |
| Delivered a second | All | All | 1,840,000 |
| Cores: routers, hosts, replicas | 15.0, 8.3, 3.6; 14.6, 8.4, 3.8 | 14.4, 10.0, 3.8; 14.3, 9.8, 3.9 | 13.0, 13.9, 3.7 |
| The batching wait, ms | 13; 12 | 22; 19 | 48 |
| Core-seconds stolen | 4; 4 | 41; 16 | 4 |

Below capacity these changes gain nothing that one run can show. Past it the network no longer collapses. This is where the time goes at 2,000,000:

```text
Cores                      processes  own code    kernel   no core  faults/s disk kB/s
  control                       1260      2.83      0.82     60.76     11608      4245
  host                           512     12.05      1.76    185.35     13133     18054
  lab                              2      0.58      0.02      0.53      2338         1
  router                         904      6.16      6.75     40.72     47339       249
  1.41 idle, 0.01 idle for a disk, 0.01 stolen

Hosts, ms                       half       90%      last
  getting ready                37302     39823     46380  5-ff00:5:13/host-1, with 0.49 times the median load
  other seconds                 2103      2626      3302  3-ff00:3:3e/host-2, with 2.27 times the median load
  first second                  2160      2757      3338  5-ff00:5:30/host-1, with 1.35 times the median load
  event 1 (cut)                 1843      2097      3141  4-ff00:4:36/host-1, with 1.24 times the median load

Messages, mean ms              delay host late    unsent      lost     links     nodes
  typical                      150.4      29.3       8.9         0      15.9      96.4
  slowest 1%                  1129.5     330.1       311     165.7      19.2     303.7
  slowest of the run          3135.5     420.2    1089.6    1427.3      20.3     178.2
  slowest of event 1          2426.8       455     259.3    1278.8      19.9       414
```

The same two commits without link-time optimisation, one run each on a machine without AVX-512:

| | `rollover`: new; old | `bad-day`: new; old |
| --- | --- | --- |
| Refused; unknown | 42,163 and none; 133,645 and 2,873 | None; 3,232 and none |
| Broken: failover, busy, 20 paths | 2,302, 50, 1; 15,458, 3,116, 972 | **None;** 1, 1,672, 0 |
| Seconds that the processors waited for their host | 24; 107 | 2; 18 |

The old code had the busier host both times, so part of each difference is the machine's.

## The first run that held at 2,000,000

The profile-guided build of 8829f26e, on 32 cores with AVX-512. The runs are in order within each row, and were not alternated with another build. In brackets are the core-seconds that other tenants took.
None lost or doubled a message, or left one unknown.

| Offered a second | Worst delay across the cut in ms, or what went wrong |
| --- | --- |
| 2,000,000 | 9.0 million refused, two promises broken (182); **583, with every promise held and none refused** (1); 769 and every promise held, but 689,000 refused at the start and from 19 s (3) |
| 1,500,000 | 1.9 million refused, failover broken (114); 526 (2); 494 (2) |
| 1,000,000 | 374 (35); 424 (1); 40,016 refused 2 to 3 s after the cut, failover broken (5) |
| 500,000 | 262 (15); 253 (0) |

The run that held took 28.9 cores at a batching wait of 23 ms, and its median was 74 ms. Without AVX-512 and a profile the same code carries about 1,400,000, so part of the gain is the processor's.
