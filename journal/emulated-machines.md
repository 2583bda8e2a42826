# Emulated machines in the lab

## The problem
On loopback a wasted byte is free. So the lab on one machine never showed that one host's stall of 500 ms can have most
other messages refused ([SM-1](bugs/sm-1-silence-multiplies-traffic.md)). A study found that with an outside script, which needed a network
namespace, `nft` and `tc`, and read the whole history afterwards. In one of its runs 149,188 bystanders were refused, and `failover_1s` held.
[The trials](machines-in-the-trials.md) have machines too.

## Where the line lives
Several processes share a line. It must be charged in the order of sending, and must drain while its receiver is stopped.

| Option | For | Against |
| --- | --- | --- |
| The kernel's `htb` and `bfifo`, as in the study | Exact timing. No code in the nodes | Root or user namespaces, and two tools. No rate in datagrams. Nothing by cause |
| A relay process for each machine | One plain queue | One more wake-up and two more system calls on each hop between machines, in a lab that is short of cores. Links know their peers by address |
| Each receiver charges a shared queue, as [links](emulated-lines.md) do | No change to sending | A router that was stopped for 500 ms would charge all of that at once, and harm its machine's bystanders by an artefact. Hosts and replicas would need a seam and a timer |
| **The first router that has a datagram charges a shared queue, and holds it** | Nearly always that is its sender, so the order is right. Hosts and replicas are untouched | A held datagram also waits for its holder's stalls. That touches only flows that cross the holder anyway |

The first and the last were run. The other two were only thought through. A queue is two atomic times in a mapped file, one for each rate.

**A busy router looks at what it holds once in a batching wait.** Played exactly, a queue of 0.1 ms would cost 8 ms at every hop. So a datagram leaves one batching wait
early. That makes it a token bucket of that depth; the study's had 128 kB, or 16 ms. The first version forgot this for what hosts send, and held all of that for a round.

| `one-stall`, seed 1, on the same three cores | The kernel's lines | Ours |
| --- | --- | --- |
| Messages of end flows and of bystanders (the kernel's: in its control) | 21,553 and 368,974 | 21,553 and 368,974 |
| Bystanders: worst ms / refused / unknown | 5,473 / 198,663 / 7,842 | 5,525 / 193,494 / 6,848 |
| End flows | 5,449 / 11,887 / 1,170 | 5,431 / 9,717 / 1,128 |
| MB a second on all hops, before and during | 146 and 181, of IP packets over 9 s | 140 and 188, of SCION packets over 5 s |
| The control's slowest bystander | 249 ms | 284 ms |

**Cost.** Routers' cores at 30,000 messages a second, in alternating runs: release 0.4 took 0.91 and 0.95, this build without machines 0.96 and 0.96, and with twelve limited lines
1.04 and 1.06. A third round was spoiled by other work (0.89, 0.75 and 0.54, with batching waits of 10, 16 and 34 ms). So the first difference is within the noise, and lines with their counting cost routers about a tenth.
Without machines a router makes two more calls for each batch that it sends.

## Other choices
- **Rates follow the load.** The seed decides which hosts are busy, so fixed rates would be 70% full on one seed only. `share` measures the second before. The study gave twelve equal
  lines to members that it placed at run time; here the places are fixed and each line is fitted. A sender that wastes more when calm gets a larger line, so compare `traffic.before` too.
- **Stalls and shares of a processor are signals,** sent by the keeper, which alone knows that a process id is still a node's. A cgroup's quota needs root.
- **A slow router's links are not failed links.** Nobody has to leave one that is in time, so `moved_off_ms` does not apply. They do not count as a way round either.
- **Flows that end on the machine are excused** from `failover_1s` and from unknown outcomes, as on a paused host. Otherwise no sender could pass `slow-line`. Their share is printed, and is no promise.
- **All harm in a run is one.** A flow that ends on any harmed node is excused throughout. That is too lenient for a long run that harms machines in turn.
- **The share that gets through counts arrivals during the harm.** Counting by when messages were due would credit a backlog of 5 s that drains afterwards.
- **Causes.** A link cannot tell a probe from a message, by design. So hops count data as one, and hosts count first sends, resends, copies and probes, in packets. Bytes by those causes, and trials apart
  from other probes, need counters in the sender.

## The sender of 0.4
Three cores of a 32-core machine, beside compilers at idle priority and other tests. The study had four cores. So delays are somewhat high, and collapses somewhat deep.
"Others" are crossing flows and bystanders. Seeds are 1, 2 and 3.

| Workload | Others: worst ms | Refused | Unknown | Bytes | Calm after | Own flows through | The study: worst ms / refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `one-stall` | 5,525, 5,245, 5,441 | 193,494, 134,343, 179,828 | 6,848, 208, 2,479 | +35, +32, +30% | Not in 11.5 s | 33, 64, 35% | 5,454 / 149,548 |
| `short-stalls` | 5,152, 5,437, 5,114 | 97,686, 120,062, 96,038 | 62, 1,316, 217 | +20, +24, +28% | Not in 3 s | 41, 30, 36% | 5,292 / 108,407 |
| `half-idle` | 4,721, 4,180, 2,328 | 75,043, 67,472, 11,275 | 28, 2, 0 | +58, +72, +44% | Not in 3 s, twice; 22 ms | 52, 58, 88% | 5,196 / 49,218 |
| `slow-line` | 4,165, 4,361, 2,127 | 51, 147, 17 | 1, 2, 0 | +18, +21, +24% | Not in 3 s | 16, 16, 17% | 1,946 / 24 |
| `narrow-hosts` | 784, 389, 1,081 | 0, 0, 2 | 0 | +20, +14, +23% | Not in 3 s | 13, 13, 19% | 1,024 / 20, and 13% |
| `starved-hosts` | 267, 226, 310 | 0 | 0 | +9, -7, -10% | 184, 203, 297 ms | 50, 60, 62% | 195 / 0, and 51% |

With the first version, which held hosts' datagrams for a round, `slow-line` gave 1,703, 2,153 and 2,673 ms with 32, 166 and 0 refused. `narrow-hosts` gave 1,103, 1,085 and 1,478 ms with 1, 0 and 6,012, and 12, 13 and 29% through.
The `starved-hosts` row is from that version too. No host is apart from its routers in the other cases.

| `starved-router`, seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Others: worst ms | 821 | **4,607** | 748 | 914 | **2,269** | 723 | 794 | **1,164** | 525 | **2,028** |
| Refused / unknown | | 17 / 17 | | | | | | | | 11 / 0 |

Bytes rose by 4 to 8%. The study's worst was also seed 2, with 3,805 and 4,860 ms. Seed 1 broke the promise in a later run, so a seed does not fix the verdict.
Seeds 4, 7 and 8 were run twice, and the table has the second runs. Tests shared the cores of the first runs of 7 (1,319 ms, 207 refused) and 8 (810 ms). The first of 4 had 46,843 refused, and took over 1 s
even before the harm; 93% of its late messages' time was hosts waiting for a processor. **Hold `late_messages_processor_wait_ms` against `late_messages_ms` before blaming the sender,** though a collapse fills the cores too.

**Controls** held in nine runs of nine, one at least for each workload: 163 to 291 ms, nothing refused, and bytes within 3%.

| Single runs of other cases, each with the cut | Here | The study |
| --- | --- | --- |
| The core router stalls for 500 ms | Crossing flows 535 ms | 568 ms |
| The two hosts lose 20% in bursts | Own flows 2,108 ms, bystanders 356 ms, bytes +89% | 1,902 ms, 303 ms, +86% |
| They die | 59,549 refused, 4,969 unknown, bytes -2% | 59,418, 4,876, +21% |

The last figure differs. A guess: the study counted all of loopback's bytes, and so the kernel's ICMP answers for the closed ports.

## What is left
- On many real machines there are no classes yet.
- A run takes about 40 s on three cores, of which half is the start. On a lab that is already up, the start takes 8 to 11 s.
