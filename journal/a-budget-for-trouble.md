# A budget for trouble: built, measured, not taken

**The problem.** One host that stops for 500 ms has over 100,000 messages of bystanders refused ([SM-1](bugs/sm-1-silence-multiplies-traffic.md)).
The rule that is wanted: trouble never multiplies traffic, and no timeout gets later.

**The result.** The rule below ends that collapse on real processes, in 18 runs of 18. It also makes failover from lossy links worse:
`small/lossy-carrier` breaks in 14 runs of 33, against 7. So the sender is unchanged, and the work waits as two patches, which apply to the commit that added this file:

| Patch | Is |
| --- | --- |
| [trouble-budget.patch](patches/trouble-budget.patch) | The **first form**, which the real runs below are of |
| [trouble-budget-switches.patch](patches/trouble-budget-switches.patch) | The **second form**, which keeps promise 4's bound. It has three new tests. `X` switches each rule off, and `N` is how many routes must have had a late ack |

## Where the bytes go

`OneStall` of [the trials](machines-in-the-trials.md), seed 1, with today's rules. Cells are kB times hops, in half a second. The host stops at 0.

| From, s | First sends | Their mean hops | Resends | Copies | Searches' probes | Trials' probes |
| --- | --- | --- | --- | --- | --- | --- |
| -0.5 | 7,225 | 2.49 | 0 | 0 | 0 | 9 |
| 0 | 6,916 | 2.47 | 456 | 1,760 | 797 | 528 |
| 0.5 | 8,481 | 2.76 | 4,718 | 16,998 | 19,804 | 7,390 |
| 1 | 4,909 | 3.08 | 7,386 | 11,788 | 19,462 | 8,467 |
| 1.5 | 779 | 3.02 | 1,372 | 9 | 6,381 | 1,615 |

There are two waves. The first is the stalled host's own senders, and adds half. A line that is 70% full here queues about 35 ms for each 100 kB, which is
an RTO's whole margin. So bystanders time out, and the second wave is seven times the load. A cure must shrink the first and bound the second.

## The rules, each taken out in turn

A prototype before the sender's split, on two seeds. Cells give the worse seed: the bystanders' longest delay in ms, their refusals, and the rise in bytes.

| Without | `OneStall` | `HalfIdle` | `LossyHosts` | `SlowLine`: its own share, % |
| --- | --- | --- | --- | --- |
| All: today (worst of ten seeds) | 5,489; 44,006; 98% | 5,075; 12,964; 165% | 5,488; 26,495; 112% | 16 |
| None | 528; 0; 13% | 482; 0; 33% | 462; 0; 28% | 69 |
| 1. A late ack freezes the host's savings for 1 s. It then spends one packet for 20 acks, with 16 saved | 3,598; 8,450; 63% | 917; 0; 69% | 1,767; 657; 67% | 23 |
| 2. A peer that acks nothing gets the smallest probes | 2,126; 289; 31% | 1,681; 24; 56% | 584; 0; 26% | 59 |
| 3. It gets no trials | 1,151; 63; 27% | 689; 0; 49% | 525; 0; 30% | 64 |
| 4. Copies always come from that share | 995; 0; 27% | 774; 0; 51% | 338; 0; 28% | 55 |
| 5. While frozen, each further link costs 100 ms | 1,036; 0; 24% | 520; 0; 34% | 540; 0; 32% | 80 |
| 6. What a host held is not its path's delay | 777; 0; 12% | 446; 0; 39% | 462; 0; 28% | 69 |
| 7. A last try has 4 packets, not 128 | 955; 0; 14% | 468; 0; 34% | 368; 0; 26% | 69 |
| 8. While frozen, resends wait for the search | 553; 0; 11% | 464; 0; 35% | 465; 0; 26% | 50 |

Rules 1 and 2 do most. Rule 1 also takes a slow line's own flows from 23% to 69%, with no change to the guessed limits, so part of SM-2 is SM-1.
The prototype failed 10 of the 209 hand-written engine tests. Rules 7 and 8 were dropped.

## The first form

It has rules 1 to 6, and passes all 209. That took four exceptions, each found by a test:

- The current path's probe keeps the lost size, and so do those of a search that has slept. A small ack clears no failing path.
- A resend that went without its copies is recalled when the search finds another path. Else it waited 1.4 s behind a guessed queue.
- Copies for a reported failure draw on the savings.
- So do those of a last try, which promise 4's bound needs at a round trip of 190 ms. **This is the dearest exception:** with it `OneStall` has 1,386 ms at the median, and without it 724.

On a quiet 32-core machine, eight labs at a time, six seeds each, against its parent. A model that had not written it made these runs.

| Workload | Today | First form |
| --- | --- | --- |
| `slow/one-stall`: bystanders refused | 57,000 to 124,000 | **0.** 297 ms at worst, and 1 to 5% more bytes |
| `slow/short-stalls` | 59,000 to 93,000 | **0.** 293 ms, 8 to 12% |
| `slow/half-idle` | 37,000 to 98,000 | **0.** 530 ms, 21 to 26% |
| `slow/slow-line`: its own share; runs that harmed others | 15 to 21%; 6 | 30 to 47%; 6 |
| `slow/narrow-hosts` | 12 to 16%; 4 | 19 to 24%; 3 |
| `slow/starved-router`: runs that broke | 3 | 5 |
| `small/hostile-border`: runs that broke; the median run's slowest, ms | 0; 482 | **1; 560** |
| `small/lossy-carrier` | 1; 597 | **2; 726** |

More seeds of the last three rows settled them. These counts include the six above:

| Workload | Runs each | Today | First form |
| --- | --- | --- | --- |
| `small/lossy-carrier`: runs that broke promise 4; with a flow on the link after 5 s; with a message over 1 s | 33 | 7; 1; 0 | **14; 8; 2** |
| `small/hostile-border`: runs that broke; with a message over 700 ms | 24 | 1; 0 | 1; **5** |
| `slow/starved-router`: runs that broke | 15 | 11 | 9 |

The cause in `lossy-carrier` is not traced. A guess: the price of links favours the short lossy path, while the trials that would convict it have no budget.

Nor does it help the peak. `peak-cut --rate 500000`, seeds 1 to 3 in turn, took 420, 470 and 453 ms across the cut, against 397, 372 and 441 on 7ac72b3e. Neither refused a message.
7ac72b3e broke `busy_when_overloaded` once in each of two runs, by 1 and 24 ms.

The trials agree about lossy links. On 300 fresh seeds each, `Grey`, `CutSpares`, `Blinks` and `Tangle` broke 4, 3, 2 and 1 times, against 3, 1, 1 and 0. Three of those were late or refused messages, of which today's sender had none.
Two of the pinned hard seeds broke too.

It also weakens the stated bound twice. Several links that drop only large packets pass the small probes. And a frozen host no longer tries each link, while any link can freeze it by delaying one packet.

## The second form

| Change | Why |
| --- | --- |
| A search that a small probe ends probes the other paths at full size, beside its resends. A last try's probes are never small | One path of 24 that passes large packets took 1,011 ms without that |
| A frozen host tries each link at stage 3 | So it is one stage late at most |
| A message that is lost twice, or a peer that has acked since, draws on the savings | Late messages in `Grey`. With this change alone, the fresh seeds broke 3, 1, 0 and 0 times, as today |

But the seeds of the test suite show what 300 do not. `Tangle` had late messages on 4 of 776, and 3 of the 75 hard seeds broke.

| Switched off | Of those seven, still broken | Newly broken |
| --- | --- | --- |
| The freeze, and so rule 5 | 2 | 0 |
| Rule 5 alone | 2 | 1 |
| Rule 4 | 3 | 1 |
| Rule 3 | 3 | 1 |
| Rule 2, or rule 6 | 7 | 0 |

So rules 2 and 6 cost nothing here, and **the freeze is what hurts.** `Tangle`'s routers batch for up to 30 ms, so some acks are always late, and a host is frozen just when it needs its trials.

| Tried against that | Hard seeds broken | `OneStall`'s bystanders refused, median |
| --- | --- | --- |
| Freeze on late acks of 3 routes within 1 s; of 4; of 6 | 2 each | 1,777; 2,008; 8,683 |
| Only on acks that are late by under 0.7 s, or not overtaken | The same as before | Not run |
| No freeze: rules 2 and 6, no trials from stage 2, no last try once all paths are probed | 1 | 2,759 |

That last row held `slow/one-stall` on two seeds (282 and 170 ms) and `slow/half-idle` on one (696 ms). Without its rule for last tries, `slow/short-stalls` refused 2,665 and 12,308, and eight engine tests failed.
Picking among such variants by the hard seeds would only fit them, so I stopped.

## Wrong guesses

- That the stall does the harm. With the first wave shrunk, most comes when the host **wakes**. By reading, its backlog leaves in one burst, and its senders' parked packets go again at its first ack, though their own acks are just behind.
- That flows scatter because of measured delay. Ignoring 250 ms of it changed nothing. By reading, they move in searches, and stay away because a return needs a trial.
- That shrinking packets to 1,232 bytes for 10 s after a stall matters. It made no measurable difference.

## What to try next

1. Land rules 2 and 6 with the second form's guard. Alone they broke no hard seed, and held `slow/one-stall` on two seeds (901 and 303 ms), but not `slow/half-idle` (394 refused). Of the other 245 engine tests they fail two: the failover beside a longer line takes 415 ms for 300, and `SlowLine` gets slightly worse.
2. Freeze on evidence that a hostile link cannot give and batching does not: a late ack **and** a delay that is rising on several paths with no part in common.
3. Let a lossy path's trial be paid by its proven losses. A packet that a later one on its own path has overtaken is no queue's.
4. Hold parked packets for the receiver's reported wait after its first ack, and pace a host's backlog after its own stall.
5. Let the last router answer probes. It is the only idea so far that could spare a last try on a long path.
6. Judge by rates on thousands of seeds, old against new. Nearly every variant here lost one to three of the 75 hard seeds, and not the same ones.
