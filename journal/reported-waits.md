# Timers that count in reported waits

**Problem.** At 1M messages a second, 99% of 0.3's timeouts are false. Each is resent and searched for, which lengthens the queues that caused it.

**What hosts now know.** Routers send [busy notices](busy-notices.md). Receivers put their longest wait into receipts, as two verdicts that 0.3 skips. And the driver tells the
engine how old the packets are that it has yet to read. A timer is worked out again when it fires, so none of this costs anything on a message's path.

## Each part by itself

[Trials](trials.md), the median of three seeds. Each table is from one build with switches, so compare within a table only.

**Routers' reports,** with the queues in the routers (all processes took turns at the cores):

| | `TwiceCapacity`: unknown; false timeouts | `Stampede`: worst ms | `SlowRouters`: unknown |
| --- | --- | --- | --- |
| Ignored | 9,627; 47,225 | 5,222 | 12,056 |
| Less the queue that round trips already show | 466; 53,479 | 5,129 | 13,668 |
| In full, but only on the path that the notice came by | 5; 32,590 | 5,176 | 13,584 |
| **In full, for all flows** | 0; 5,902 | 2,728 | 2,702 |

I expected the second row to be the right one. But a report says that delay varies, and not only that it is there. The third shows that signatures are needed: flows are too sparse to learn alone.

**Hosts' waits,** with the queues in the hosts, as in the lab, and routers that say nothing:

| | `Stampede`: worst ms; false timeouts | `TwiceCapacity`: goodput; false timeouts |
| --- | --- | --- |
| Neither | 4,992; 18,748 | 57%; 52,838 |
| Only the host's own unread packets | 3,807; 6,290 | 73%; 37,769 |
| Only the receiver's wait | 2,215; 1,001 | 60%; 39,710 |
| Both | 1,942; 165 | 79%; 8,852 |
| Both, with the receiver's doubled and kept for 2 s | 1,497; 47 | 88%; 2,989 |

A cap of 600 ms on the sum cost nothing. Keeping every report for 2 s made `Stalls` worse (903 ms against 665), so only a queue that does not drain is kept so long.

## What did not pay

- **Links' reports in timers.** False timeouts in `Spares` fell from 905 to 220, but its worst delay rose from 2,284 to 2,725 ms. At half weight `LongLine` still went from 369 to 430. A full link drops, so its timeouts are true.
  These reports are for [limits](next-sender.md), and are ignored until then.
- **Taking hosts' waits out of the round trips that windows see.** `Stampede` fell to 891 ms with none refused, but `TwiceCapacity` left 99,000 unknown, since those windows are its only brake. Taking out only what drains changed nothing.
- **Reporting the latest packet's wait.** After a stall that is the shortest. Receipts give the longest.
- **One record for a receiver.** A long wait hid the shorter ones behind it, and then ended with nothing in its place. It keeps two.

## The old guesses stay

- **Patience.** With reports it does nothing in the trials. But without it and without them, `PeakCut` collapsed (2,754 ms, 5,123 refused), and routers and receivers on 0.3 report nothing.
- **A swamped peer keeping its path.** Removing that changed no workload's time to leave a link. Behind a silent queue of 3 s it cost 3 to 15% of goodput, and `very_many_sparse_flows_through_a_deep_queue_are_told_not_sent` failed.

Both start from false timeouts, which are now rarer. They can go once a guessed wait for each part stands in for a missing report.

## What it costs

A true loss behind a reported queue is noticed later. `Stalls` went from 668 to 798 ms, `Liar` from 195 to 381, and one seed of `CarrierOutage` left a link after 1,025 ms.
`SlowRouters` leaves a quarter as many unknown, but delivers 38% where 0.3 has 45%. A liar gains 200 ms on its own paths, and nothing on others.

## At full size

One run each at 1M/s, in turn. **It still collapses:** timers alone do not limit the load.

| | Delivered | Refused | Unknown | False timeouts | Off the link, ms |
| --- | --- | --- | --- | --- | --- |
| 0.3 | 19.7 million | 10.3 million | 1,599 (19,110 in an earlier run) | 4.8 million | 2,495 |
| Now | 21.7 million | 8.3 million | 4,420 | 2.8 million | 1,253 |

At 500,000/s the false timeouts are as before, at 14,000 against 15,000, and hosts take 4,000 notices in a run.

## In the small scenarios

Seven of the eight, run beside 0.3 on a busy machine, differ by no more than two runs of 0.3 do. **`heavy-flow` is slower across its cut.** None of its timeouts is false, so an allowance only delays the resend.
I take those losses for a socket that overflows with what the down notice has rescued.

| Longest delay, ms | 0.3, at the same time or in turn | |
| --- | --- | --- |
| An allowance for every packet | 293, 370, 283, 246, 1,354 | 581, 579, 668, 725, 1,142, and refusals in three |
| **None for a packet that a later one has overtaken** | 231, 172, 166, 269, 216 | 123, 368, 182, 341, 569 |
| The same, looking again every 10 ms (`patches/look-again.patch`) | 335, 157, 264 | 432, 415, 296 |

The last showed no gain, so the rest is unexplained. The next suspects are the allowance for the host's own unread packets, and receipts that grow by two notes.
The figures at full size, and the trials' table, are from before the second row. It moved no median of the trials by more than 15%.

On a quiet machine, with the second row, seeds 1 to 4 in turn: 261, 196, 218 and 215 ms for 0.3, and 320, 379, 223 and 201 ms now. None was refused.

## A second look at full size

ac9250d0, which lacks that second row, against 0.3. The two builds ran in turn, once for each row, on a virtual machine whose host was busier than for the runs above.
At 500,000/s both needed 27 to 29 of its 32 cores, and both tipped over.

| Longest delay, ms; refused; seconds that the processors waited for their host | 0.3 | ac9250d0 |
| --- | --- | --- |
| `peak-cut`, seed 1 | 5,656; 2,683,097; 127 | 3,821; 225,760; 25 |
| Seed 2 | 3,972; 274,151; 29 | 4,758; 756,118; 20 |
| Seed 3 (across the cut: 569 and 466 ms) | 1,270; 178; 18 | 2,426; 11,907; 13 |
| `bad-day`, seed 1 | 1,567; 14; 10 | 2,256; 108; 3 |
| `carrier-outage`, 500,000/s | 4,754; 365,562; 1 | 4,956; 548,438; 1 |
| `global-peak`, 100,000/s | Not run | 1,374; 0; 1. Ready in 98 s; `failover_1s` broken 4 times |

**The new build was the worse in four pairs of five,** although its processors waited less. Nothing was lost or doubled. One pair proves little, but it used 0.2 to 0.5 cores more in each of
those four, and so near capacity that may be enough. The suspects are the probes that keep leases and the routers' timestamps. Neither has been timed by itself at full size.

0da8b45a on a quieter host, seeds 1 to 3 of `peak-cut` in turn, did not repeat that. Across the cut it took 460, 542 and 445 ms, against 541, 490 and 553. Its longest delays were
652, 571 and 573 ms, against 541, 532 and 553; it refused 5 messages in one run, and had one late reply in each of two, where 0.3 had neither. It used 0.05 to 0.6 cores and 0.5 GiB more.
So the cut is a little better, the rest of the run a little worse, and both are within what separates two runs of one build.
