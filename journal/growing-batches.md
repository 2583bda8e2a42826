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

## The second time: with an exact gauge

The rule above was [set aside](recovering-0.4.md) before 0.4, and has come back with four changes. Figures are of `peak-cut`'s load at full size, on 32 quiet cores without AVX-512,
built with thin link-time optimisation and no profile, and with the sender of 0.4. `patches/wait-switches.patch` switches rules within a run, and has the script. It goes on `patches/short-paths-wait.patch`.
A phase lasts 2.5 to 5 s. Single phases differ by about 3% in cores and 100 ms across a cut.

| Change | Why | By itself |
| --- | --- | --- |
| A full batch grows with the wait, up to four times | As above | 800,000 a second, waits of 48 ms, overloaded: routers 10.9 and 10.7 cores against 12.8 between them; 90 and 101% delivered against 76. Eight times gained no more |
| The idle share is the lesser of two counts | The kernel samples idle time on the tick that also ends the naps, and read 32% where 20% was true. Its sum of tasks' time is exact, but lacks what a hypervisor steals | Not timed alone. The wait now starts to grow at a true 25%, which is about where it did |
| Waits of up to 48 ms | At a million the machine needs 26 to 35, and more after any burst | Not timed alone |
| A surge leaps to 20 ms, not 48 | At 500,000 the wait then peaks at 26 to 36 ms, and is within a third of its 16 or 17 after about a second | At a leap from 20,000 to a million, in turn: 2,933 and 1,338 ms with 48; 1,702 and 976 with 20. Both refused messages, and the order explains more than the rule |
| A queue of 44 KiB leaves at once; the outbox is flushed at 2 MiB, not 512 KiB | Larger rounds would have split every train | Routers -1%, within the noise |

Together, in one run of `peak-cut` at 1,000,000 a second, **every promise held, but 3,625 messages were refused, and the cut took 700 ms** for a target of 450. The first second took 942.
A second run, on d107bf7e or just after and a machine that lost 14 s to other tenants, **refused 187,204 and broke promise 4,** mostly as the link states came. So a million is within reach, and does not hold.
The build before delivered 641,000 a second on such a machine, though without that optimisation. At 500,000 the median of five cuts was 369 ms, for a target of 250.

**Only a throng waits 48 ms.** At first every crowded lab could. Beside compilers, `small/hostile-border` then took 1,144 ms at worst against 491 (one run each). A hundred nodes save nothing by so long a wait, whoever has filled the machine.
So the longest wait is a setting, which a lab raises from 512 nodes a machine on.
With that, three seeds side by side with the build before were alike. In one, other work held both at 32 ms, and **both broke promise 4,** 14 and 7 times. Hostile links at 48 ms have not been run.

**The exact count needs cgroup v1.** `/proc/schedstat` has one too, but the kernels at hand lacked it, so that was not built.

| Also tried | Result |
| --- | --- |
| Routers neither shed nor trim; nor does the C library | At a fixed 24 ms, 12.9 cores against 12.8 and 12.8 |
| A core router's wait grows by the first or the eighth power | No difference beyond the scatter |
| The wait grows from 15% or 40% idle; hosts rank six steps higher | Six cuts each at 500,000, on a machine that lost 285 s to other tenants and collapsed for half a minute. It shows nothing, so **the best spare share is still open** |
| A surge leaps to 10 ms | At 500,000: 730 ms in the first second, against 745. Those messages wait for knocks, not batches |
