# Where the limits were worse than windows

**Problem.** [The limits](limits.md) did worse than release 0.3 behind a policer, on a link that blinks, with large messages, and when a tunnel stopped on a full line.
A test of a line that turns narrow also failed now and then. The first three were traced in seeded runs, which showed them as the lab did.

With real processes, one run each:

| | 0.3 | Before | Now |
| --- | --- | --- | --- |
| Unknown of 48,000 payments, as a line falls to 5 Mbit/s with a queue of 5 ms | 1,734 | 11,641 | 762 |
| Refused of 32,000, on a link that is off for 40 ms of each 150; two flows | 8,886; 9,691 | 14,136; 12,033 | 0; 0 |
| 3 MB once a second over 40 ms and back, median | 53 ms, from an earlier run | 129 | 41 |
| Refused of 48,000 at 6% random loss | | 14,048 | 0 |
| Median of 5,000 payments a second at 3% random loss | | 340 ms | 41 |
| 1.5 MB over 50 Mbit/s with a queue of 3 ms, median | | 770 ms | **885 and 1,049** |

The last row is a cost, and is not traced.

## A policer

The limit came in time. The debt that resends had left it then stopped all sending for 230 ms, which halved what arrived, while the count of losses was still that of the storm.
"Half arrives and the loss is the same" made 94% the link's own loss. Only 15% more would have undone that.

| A loss is never the link's own | Unknown of 42,000, seeds 1 to 3 | |
| --- | --- | --- |
| Over half, behind a queue of over 4 ms (before) | 12,958 to 13,001 | |
| Over half | 427 to 469 | By itself, it had 4,019 payments refused on a link that loses 20% each way |
| **Also over 75% with no queue** | 427 to 469 | |

Those that are left went out before the limit, and are more than the line carries in 5 s.

## A link that blinks

I first blamed the count of losses, in which every packet of an outage weighed like a queue's. That was the smaller part. A peer told the guess of its answers
only until 16 had come in time, so the guess saw each blink and little of what lay between: 64% loss and 1.6 MB/s, of 13 that were sent.

| Off for 40 ms of 150 | 2,000 payments a second | 5,000 |
| --- | --- | --- |
| Before | 65% refused | 77% refused |
| A gap's losses count as three | None refused | 9 to 19% refused |
| Answers count for two rounds after a link's last loss | None; longest 424 ms | None; 425 ms |
| **Both** | None; 111 ms | None; 111 ms |

## A line that turns narrow

Until its router has found out, it loses nearly everything. In 15 of 18 flows that set a limit of a tenth or a fifth of the flow's rate, as the loss ended.
It spared payments only because the loss was over 85% and the delay under 4 ms, and a limit that holds them needs over a second to grow back. I take that for the cause of the
test's failures, though none of those 18 flows failed. With 80 to 95% loss for 450 ms, 5 of 18 seeded runs had payments refused, and none of 12 has with the two changes above.

Not kept: no first limit holds payments, which left 150 to 300 more unknown behind queues of 10 and 20 ms; and a hold that ends once twice as much arrives, which changed nothing.

## Large messages

A peer's pace forgot within a round trip. It now keeps its best rate for 64 s, unless it moves or meets loss, delay or a limit. Six messages of 3 MB took 122 to 125 ms each, and now take 121, 49, 41 and then 39.

## A tunnel's resets

32 uploads fill two lines of 1 Mbit/s, and the tunnel is stopped. Each row is 112 stops on a busy machine.

| | Stops that missed resets | Median; slowest of the others |
| --- | --- | --- |
| Before | 2 | 0.85; 3.6 s |
| The tunnel abandons its data | 2 | 0.54; 3.0 s |
| **And a trial's probes take a quarter of a reported limit** | 0 | 0.26; 1.2 s |

In the first trace, 90 resends went together into a queue of four packets, again and again, so I dropped the data. In the next, the line stayed full with no data left:
a probe every 4 ms is 2.8 Mbit/s. Each report cut the limit again, down to 1 kB/s.

## Open

**Bursts fill a line of 1 Mbit/s badly,** in 0.3 too: those uploads carry a sixth of what the two lines could, against a fifth then. A report's share speaks of 25 ms, which one message of 8 kB overfills at any rate.
Pacing resends helps with one line. It was not kept, since it was tried before the probes were found, and on one seed:

| Resends at a reported limit | One line filled | Two | `OverloadCut` |
| --- | --- | --- | --- |
| Never wait, as now | 39 to 55% | 17 to 22% | 87.2% |
| Wait from the third try, with a lead of two packets in `Hold::for_repeats` | 55 to 69% | 17 to 21% | 89.7% |
| From the second | 71 to 73% | 19 to 34% | 89.5% |

**`heavy-flow` had 17,240 payments refused in one run** on a very busy machine, after 0.4 s with no delivery. That is not traced. On starved cores a guess refuses 38 to 56% of that flow now, and 55 to 66% before.
Otherwise none was refused. Its longest delay was 196 to 265 ms against 155 to 190 before, in four pairs of runs on quiet cores, and 174 to 477 against 254 to 511 in four pairs on shared ones.

Over seeds 2 to 5, `OverloadCut` fills 86 to 88% before and after this entry's changes. `Spares` took 518 to 690 ms, and takes 409 to 678.
