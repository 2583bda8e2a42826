# One limit for each queue, in place of windows

**Problem.** Windows, an intake, a baseline and patience all guessed at queues from silence, for each peer by itself. Overfull lines took 5 s and left outcomes unknown, and two spares
could not share a trunk's load. [The prototype](next-sender.md) showed that reported limits mend that, but collapsed on a heavy flow, on large messages and behind stock routers.

It comes with [a loss estimate for each link](link-health.md). [Some things are open](#open).

**The design.** A rate for each reported link and router, a bound on what is in flight to a strained host, and a guessed rate for each silent link. `window`, `rate`, `intake`, `baseline` and `patience` are gone.
Unless a row says otherwise, a figure is one seed of [the trials](trials.md) from the build of that moment, so compare within a row.

## Reported lines and routers

| Change | Without it | With it |
| --- | --- | --- |
| A line's limit from its first report, once 25 ms have been counted, and not from its second | `OverloadCut` 72% | 82% |
| Its share applies to all that was sent since the last, resends too. Else their burst cuts the limit twice | 82% | 88% |
| Timers count lines' waits, for packets that nothing has overtaken | 85%; 2,805 false timeouts | 88%; 352 |
| No search for a loss at a reported queue, on a path that delivers | 79% | 82% |
| The second row for routers too (not kept: their share lags) | `SlowRouters` 75% | 67% |
| A standing toll of 250 ms on limited parts, as in the study (not kept) | 78% | 73% |

Peers wait in turn, and book no tokens: booked times would go on at an old rate after a report. Resends after a down notice are spread only by the peer's pace, since no limit exists yet when they leave.

## Hosts: a rate was wrong

| | `PeakCut` refused | `TwiceCapacity` unknown; goodput |
| --- | --- | --- |
| A rate for each receiver | 0 | 185,717; 44% |
| And for the host's own socket | 11,441 | 0; 62% |
| A bound in flight, by the receiver's wait | 0 | 26,518; 84% |
| **By both waits** | 0 | 0; 108% |

A starved host sends nothing between two reports, so its measured rate is zero. A bound in flight needs no rate.

**The trials flatter this.** Their hosts never stall within a turn. At full size, 300,000 messages a second leapt to 1.2 million for 12 s, on a machine that tips near 500,000:

| | Delivered of 18 million | Unknown | False timeouts |
| --- | --- | --- | --- |
| Waits that end by the clock | 5.1 million | 1,466,012 | 1.7 million |
| The same with no guesses, and 100 ms in flight for 250 | 8.9 | 216,749 | 1.4 |
| Waits that fade by evidence; no guesses while starved; refusal by the lasting wait. The processors waited 42 s for their host, against 2 | 6.3 | 167,475 | 1.4 |
| Nearly the same, with 572 s of such waiting. It had not recovered 8 s after the load fell | 5.8 | 328,056 | 1.8 |
| The old sender just before that, with 666 s. Its refusals ended after 4 s | 7.8 | 744,896 | 1.8 |

On that same machine `peak-cut` at 500,000 a second took 509 ms at worst and 27.2 cores, against the old sender's 851 ms and 27.4, in one run each.

**The target for overload is far from met.** Delivery fell to 150,000 a second with all cores busy, which wants a profile. A sparse pair also learns late of its receiver's lag,
so a host should probably assume of all receivers what most have said.

## Silent queues

| Tried | Failed on |
| --- | --- |
| Trouble for each path, so that a fresh detour is free | Detours to the same bottleneck flooded it: 75% of a link, 1.9 s |
| Every timeout as a loss | A cut or a reroute limited the links that the next path shares |
| Any delay over 80 ms that has risen three times | Jitter: 708 late messages in a stampede. Taking jitter off the delay made its fading look like growth |
| A limit on every link of a path | Each branch got its own noisy rate, and unlucky peers were refused |
| Resends that never wait | `OverloadCut` on older routers: 139 repeats in 100 and 1,087 unknown, against 26 and none if the third try is paced |
| The host's usual batching as part of the way | A host that starts behind a queue takes that for usual |
| Less than what arrives, for as long as loss lasts | A link that lost 20 to 50% had nearly all payments refused. Such a limit now ends |
| Counting an outage's losses as they time out | A link that blinks had 14,775 of 32,000 refused. Now none is |
| Believing any steady delay | Senders that had found their shares took the queue for the way, and let their backlogs loose. A delay that has once fallen now needs 3 s |
| One threshold for bulk and payments, on reported lines | A tunnel had 266 of another host's 1,000 payments refused. Payments now ignore a queue under 25 ms, and none is |

The guess is the weakest part. Its tests of shares and of deep queues pass or fail with small changes of its factors.

## In the small scenarios

One run each, on six cores of a busy machine.

| | 0.3 | Now |
| --- | --- | --- |
| `overload-cut` | 5,107 ms; 485 unknown; 329,000 delivered | 1,521 and 1,400 ms; none; 355,000 and 349,000 |
| `spares` | 1,915 to 2,370 ms, on a quiet machine | 768, 853, 417 and 636 ms, in four builds; none refused |
| `heavy-flow` | 569 ms; 2.6 cores | 222, 167 and 366 ms; 2.4, 2.0 and 3.1 cores |
| `thin-line`, p99; longest | 47; 1,669 ms | 39; 1,870 and 1,814 ms |
| A tunnel over 150 ms and back | 73 Mbit/s | 800, from its third second. Its own credit had been the bound: the old sender reaches 840 with the new credit |

## Loss that payments can bear

A guess from loss held payments back although sending less changed nothing. It now holds only bulk, until a host that sends none loses over half, or sends over 25 Mbit/s.
Without that last case two heavy flows missed their test of a shared line. With real processes, 2,425 bytes a payment; "before" is from a busy machine, and most of "now" from quiet cores:

| Payments refused | Before | Now |
| --- | --- | --- |
| Half of the receipts are lost | 7,537 of 15,951; 4,811 once acknowledged packets do not count as lost | 0, also on the busy machine |
| 20% loss, beside messages of 2 MB | 224 of 1,597 | 0, likewise |
| 40% of the receipts are lost, beside the same | 342 of 1,598 | 0 |
| A line turns narrow, and its router finds out in a third of a second | In 6 runs of 14 | In 1 of 50, if a first 128 losses with no queue must recur; in none of 78, if any first loss must |

The rule as it stands has a first loss of over 85% recur. It has not been run on the narrow line, whose traced losses were 91 to 94%. Each of these failed one or two tests of full lines, and never the same: no first limit holds payments; none from over 128 losses; a
threshold of 80%; a hold that lapses after a round with no loss. So those tests are close to their limits.

Beside a tunnel behind routers of 0.3, all of 1,000 payments now pass in six runs of six, within 0.48 s. Not kept: lowering the tolerated delay only for bulk, or a higher floor for payments. Beside a tunnel on 0.3, neither changed anything.

## Two spares

`Spares`, seeds 1 to 3. Its slowest messages are lost twice in the first 400 ms, while both spares overflow, and no rule of the sender's that I tried prevents that.

| | Median; worst, ms |
| --- | --- |
| As it is | 508; 528 |
| Reported waits add to a path's toll | 510; 588 |
| Timers do not count a wait that the RTO has seen | 558; 564 |
| A mild report stops a limit's growth | 508; 537 |
| Limits grow half as fast | 823; 974 |
| A report is mild by the wait that it foretells; or none is mild | 492; 508, and 473; 490 |

The next thing to try is a notice for each packet that a full line drops, which saves the 250 to 360 ms of its timeout.

## Open

- **Overload at full size** has [its own entry](overloaded-hosts.md).
- `spares` took 486 ms and `overload-cut` 1,240, in one run each. `OverloadCut` fills 87 to 89% of the lines, and is normal again after 0.4 to 4 s, by chance.
- The guess's factors were tuned until its tests passed, so those prove little until they hold on fresh seeds. Behind a queue of seconds, small changes decide whether it settles. It has not been simplified.
- **Behind stock routers** `OverloadCut` took 4.7 s and filled 68% of the lines, and `LongLine` took 634 ms. In the worst of three seeds, `SlowRouters` reached 73% with 26 unknown. None of these has been measured again.
- Policers, links that blink, large messages and thin reported lines have [their own entry](loss-without-delay.md).
- The sender is no shorter than the one that it replaced. The aim was half the lines, and 40 constants.

Routers' queues are still not [bounded in time](busy-notices.md#queues-bounded-in-time). The turnstile stays: it orders one session's tries at a full inbox, which no limit here does.

In one full-size run of `carrier-outage` on a draft, the two slowest messages were not tried for 2 s after the duct's cut, probably until its link state came ([link news](link-news.md)). That is not traced.
