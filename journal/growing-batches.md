# Full batches grow with the wait

**Problem.** Four fifths of the peak's cost is fixed, so twice the rate should be cheap. Yet `peak-cut` refuses millions at 1,000,000 messages a second, and sometimes thousands at 500,000.
**Both targets are still missed:** 300 ms at 500,000 a second, and 400 ms at a million.

**How I knew.** `patches/batch-switches.patch`, for 55a2d934, counts each hold and refusal by its cause, and switches rules during a run.
All figures are single phases of 4 or 5 s at full size, on 32 cores without AVX-512. The builds have that tracing, and [keep far peers' leases](the-tail.md).

| Suspect | Finding |
| --- | --- |
| Limits that shrink on processor waits | No. At a million, 98% or more of the refusals were [the lobby's](overloaded-hosts.md). With reports and guessed delays ignored, 901,000 a second arrived, against 838,000 to 870,000 |
| The first second | It sets a delay of 515 ms, with 15,000 knocks a second. It refused nothing at 500,000 |
| A wait that does not grow far enough | Not by itself: with 64 ms in place of 32, 761,000 arrived, and notices of sound links rose from 300 to 5,000 a second |
| **Busy nodes that never take that wait** | Yes. From 512 packets or 192 KiB a round, a node shortened its wait however full the machine was. A core router spreads those over all its links, and pays for a train on each |
| Hosts that spread over threads | No: a lab's host has one |

**The rule.** The size of a full batch grows by the same factor as the wait, up to a quarter of a socket's buffer. With buffers of 208 KiB nothing changes, nor does it without `batch_wait_grows`.

## What it gains

| | As before | Batches grow with the wait (kept) | Four times the batch, and 64 ms |
| --- | --- | --- | --- |
| A million from the start: delivered, thousands a second; routers' cores | 838 to 870; 14.5 to 14.8 | Not run | **996, none refused;** 11.7 |
| A million after a leap from 500,000 that tipped it, on another machine | 551; 12.2 | 329 at the leap, then 689 to 720; 11.0 to 11.5 | 722; 10.4 |
| 500,000: mean delay; the median of each 100 ms's longest, ms | 62 to 63; 170 to 178 | 64; 174 to 177 | Not run |

The 720 is without the routers' trimming of their heaps. The last column's gain beyond the kept rule is within the scatter, and at 64 ms a sound link is nearly silent for long enough to be doubted.
[An earlier trial](peak-ceiling.md) of larger batches found nothing, in a run that had already collapsed.

| Also tried | Result |
| --- | --- |
| A core router's wait grows by the square, not the fourth power | Mean 67 ms at 500,000; 725,000 delivered after the leap |
| A longest wait of 48 ms | 714,000 after the leap |
| Eight times the batch at any wait | Mean 65 ms at 500,000 |
| Routers do not trim their heaps on a crowded machine | 10,000 page faults a second for 14,000 to 21,000, and no gain in cores |
| The lobby binds from a lag of 150 ms, not 50 | 572,000 after the leap, with twice the timeouts |
| From 30 ms, and aims at 20 | 828,000 from the start, with a mean of 183 ms for 206 to 243 |
| `SCHED_BATCH` for routers and hosts | 527 ms across a cut, against 415 |
| No host more than three steps behind the routers | 361 ms across the cut, but the run tipped at that link's repair |

A whole series was lost on a machine from which other tenants took 6 to 14 cores. It tipped at 500,000 under every rule.

## What binds

**At 500,000,** in one run that held every promise, routers took 13.6 cores, hosts 9.8 and replicas 3.6. The median was 62 ms, and the wait 17.

| Longest delay | ms | Cause |
| --- | --- | --- |
| Calm seconds | 286 to 330 | |
| The first second | 515 | A knock's round trip of 355 ms, while the wait overshoots |
| The cut | 303 | A notice after 131 ms, and another from the second link |
| Its link states; the repair | 419; 561 | Hosts stall, one for 439 ms, with 3 or 4 cores idle. This was before [replicas yielded](yielding.md) |

**At a million,** hosts take 13.2 to 13.9 cores while they nearly keep up, and 15 to 16 once tipped. The profile is flat: the routers' forwarding has 0.6 core, and no other function over 0.5.

**Past capacity the target of 85% is missed.** After the leap, 1.3 million offered delivered 658,000 a second, and 2 million 376,000 to 480,000. That run left 7,400 outcomes unknown, nor did it recover at a million.
A million from the start left 2.

**Next.** In a tipped lab one pass of a host's loop takes up to 100 ms of processor time, which at its share lasts 4 s, and it answers nothing meanwhile.
A turn is meant to read 512 packets, but checks that only after up to nine reads of many trains each. I suspect that, and have not tried a tighter bound.
