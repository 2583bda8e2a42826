# Outbox, order and priority

## The problem

A gateway offered a message for a minute at most, and a restart ended it. So each bank kept a queue of its own in front, with its own repeats and its own order.
And a batch shared every queue with urgent payments: in the design study, their p99 went from 51 to 4,587 ms behind one.

## Offering for a week

The protocol was safe because no offer left over a minute after its try's first, and a receiver remembers for at least ten. A week of offers breaks that.

| Option | Against |
| --- | --- |
| Offer the same try again, and have receivers remember for 7 days | A crowded log forgets after 10 minutes, and must be free to |
| The same, with a horizon for offers as for voids | A sender whose clock was once ahead would have every later payment refused. Sparing first offers needs a flag that must never be wrong |
| **Rounds: each is an ordinary try, and the next begins only once the last is void** | A round in doubt costs a void, and a line in the receiver's audit record |

Only rounds were built. The outbox is then a client that opens new tries, the receiver has no new rule, and a key that it has forgotten stays `unknown` as before.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where bodies are | Files beside the log, each for one member, synced before the record | In the log, which deletes nothing. A file each: a sync each. Files for all members: one dead member's trickle would pin them all |
| A deadline past 7 days | Stored for 7 days | A 400. Release 0.3 took any deadline, and offered for as long as it could |
| A later deadline for an open key | It prolongs the try, on disk | A next try that waits in memory, which a 202 would have promised falsely |
| A failure that looks final, such as no such member | Tried until the deadline | Ending it. A policy, a ban or a missing application is what an outage often is |
| `after` names an unknown key | It is waited for | A 400, which would forbid POSTing a chain over several connections |
| A restored log's stored messages | Never sent | Sending them: the original may have, to another instance or before the receiver's horizon |

## Yielding

The study had bulk wait at two places: for other chunks in the host, and for half of the POST slots. Both are built. Neither reaches the queue that matters most, before an application's
few workers, nor those in a router or a log. The time of an answer shows them all. So one window for each receiver keeps that time within half as much again as for a message alone.
It also ends the storm after an outage, since it starts from one, and it works with receivers of release 0.3.

Windows were compared in a model of the workers alone. Each cell has the share of their capacity that was used, and the p99 wait as a multiple of the p99 time without bulk.

| Workers and times | Median of a window | Mean | **Mean, and 16 answers before a surprise counts** | That, with answers from before the last change too |
| --- | --- | --- | --- | --- |
| 1, fixed | 0.97, 2.6 | 0.97, 1.7 | 0.98, 0.9 | 0.98, 3.6 |
| 4, fixed | 0.96, 1.7 | 0.96, 0.8 | 0.96, 0.8 | 0.96, 0.8 |
| 32, uniform | 0.76, 0.4 | 0.88, 0.4 | 0.89, 0.5 | 0.89, 0.6 |
| 32, 5 or 480 ms | 0.91, 0.7 | 0.89, 0.6 | 0.87, 0.6 | 0.29, 0.9 |
| 32, half 5 and half 200 ms | 0.85, 0.7 | 0.56, 0.8 | 0.56, 0.9 | 0.39, 0.8 |
| 1, uniform | 0.99, 2.9 | 0.98, 2.6 | 0.99, 2.9 | 0.99, 3.8 |

So with one to four workers whose times vary, an urgent payment can take more than twice as long.

## The trials

Clients in `settle/trials` now also store, follow and yield, amid the same faults. The judge adds that nothing is decided before what it follows, that a message which was called stored
arrives unless its arbiter is gone, and that no file is left. They found one wrong answer, at seed 63: a request that waited on an earlier record was told `stored` before the record that stored it was durable.

Seeds 0 to 20,000 pass. Each row below is one edit of the source, and the seeds of 400 that then fail.

| Rule | Seeds | Mostly as |
| --- | --- | --- |
| A body is synced; so is its file's name | 171; 56 | Not delivered |
| A restart brings doubt about a round | 122 | Booked twice |
| A forgotten round is not void | 21 | Booked twice |
| A round has a deadline of its own; one later than any voided | 186; 25 | Not delivered |
| A prolonged try keeps its round | 64 | Not delivered |
| A new try keeps its `after` | 382 | Out of order |
| A restored log begins no round | 13 or more | Files left over; 2 as a false `not_sent` |
| It voids all rounds, not only the one that it knows | **0**; 2 of 5,000 | A false `not_sent` |
| A file stays until its last record is durable | **0** | It has a test of its own |

## Measured

Release builds on a shared 32-core machine with a busy disk, one run each unless stated.

`pytest tests/system/outcomes/test_outbox_outlasts_an_outage.py --full` ran twice, on cores that were overloaded. Both times all 101,000 messages were booked once and the chain in order, the sender had about 200 MiB, and the first arrived 1.0 s after the outage.
**The first run failed:** urgent p99 went from 98 to 360 ms. I suspect the other load, and did not prove it. With 40,000 on cores of its own it went from 75 to 105 ms, and in the second full run, a later build with the same window, from 95 to 143.

`gateway_load --batch 50000`, on 12 cores. Each cell has messages a second, and the p99 of single payments beside them.

| | No delay (alone: 10 ms) | Round trip of 44 ms (alone: 62 ms) |
| --- | --- | --- |
| Plain, over 256 connections | 14,200; 33 ms | |
| Bulk | 4,000; 15 ms | 4,100; 63 ms |
| Storing | 19,900; **26 ms** | 22,200; 66 ms |
| Forwarding | 4,800; 17 ms | 8,200; 77 ms |
| Forwarding a chain of 500 | 147; 10 ms | |

So yielding costs a batch two thirds of its rate where processors are the limit. Storing is not paced, and as fast as it goes it misses the target on a network with no delay.

On a line of 100 Mbit/s with that round trip, a p99 of 57 ms became 86, 89 and 97 ms beside stored bulk of 20,000 × 2.4 KB, 100 × 1 MiB and 6 × 16 MiB, which took 6.3, 10.3 and 11.6 s.
With the library alone on that line (a debug build):

| Batch, all sent at once | Takes: normal, bulk | Slowest 2.4 KB beside it | Slowest 100 KB |
| --- | --- | --- | --- |
| None | | 53 ms | 57 ms |
| 20,000 × 2.4 KB | 5.0, 6.2 s | 1,869, 56 ms | 90, 68 ms |
| 50 × 1 MiB | 5.2, 5.7 s | 93, 82 ms | 3,097, 69 ms |

With 100,000 stored, a start and a first payment took 2.7 s. While they all expired, the p99 was 85 ms, but one payment took 1.2 s; the disk stalled as long in runs with no outbox.
Plain payments, before and after in turn, three runs each at 7,000 a second: a lone one took 7.4, 7.3 and 7.1 ms against 7.3, 7.2 and 7.3, and the sender used 1.16, 1.17 and 1.11 cores against 1.18, 1.04 and 1.24.

## Left

- With no ledger, a receiver's crash leaves the POSTs that were open for the operator: 179 of 60,000 in one run. With a receiver of 0.3, so does a crash of the sender.
- A message that is offered in vain goes to the back, so after an application's outage the oldest come last. Keeping its place would let one that is always turned down hold up the line.
- A body is stored before its key is looked up, so a repeat writes it again.
