# A million a second on one machine: what the cores buy

## The problem

The peak should cross a cut within 250 ms at 1,000,000 messages a second, with 5 µs of the hosts' time for each. At half that rate it took 27 cores and
283 to 369 ms. **Both targets are missed.** This entry says what binds, and what did not help.

## The roofline

The machines show no hardware counters. These prices are fitted to four full-size runs with different rates and waits, from the scheduler's counts, so they are rough.
The runs were on two machines, and two of them beside compilers.

| Cost | Each | At 1,000,000 a second and a wait of 20 ms |
| --- | --- | --- |
| A message, at its two hosts | 10 to 11 µs | 10 cores |
| A message and its receipt, at 4.8 routers | 5 µs | 5 |
| A train of datagrams | 12 µs | 7 |
| A router's wake-up; a host's | 75 µs; 115 µs | 4; 3 |
| Replicas and the lab | | 2.4 |
| In all | | 31 (measured: 30) |

So 14 cores depend on the wait, and the machine affords about 20 ms. With no cut at all, the slowest message of each second then takes 240 to 280 ms.
In a model of the flows, a cut is crossed within 250 ms only at a wait of about 10 ms, where those 14 cores become 23. **The target needs some 40 cores.**
Hosts at 5 µs would bring that to 29, which leaves nothing for the burst of a cut.

A host's profile at 500,000 a second (`de849a6`, 18 µs or 47,000 cycles a message, wake-ups included):

| Part | Share | For each message, counted from the code |
| --- | --- | --- |
| The kernel | 15% | Seven system calls a wake-up, which has about 20 messages; two copies |
| AES-GCM | 13% | Four operations. Three quarters of it is not encryption, but setting up keys and calls |
| Copies | 5% | Four: into the packet, into the bundle, out of the cipher, out to the application |
| The allocator | 5% | About six blocks |
| Clocks | 4% | Five readings |
| Sender; receiver; the lab's load and checks | About 30; 8; 8% | Some 60 cold cache lines, most of them prefetched |

One cold line that is not prefetched shows as 1.1%, and no line of code had more. The same work takes 3 µs when it is hot.
The first three rows alone are 6 µs here, and about 4 at twice the rate, so 5 µs in all is out of reach of tuning.

## Hosts: the rounds

"Side by side" is four labs of 105 members at once on a quiet machine, at 190,000 and at 250,000 messages a second each.

| Round | By itself | Kept |
| --- | --- | --- |
| Clocks read once a batch; the load's bodies cut from blocks; events reuse their buffer (`e9566e6`) | Side by side, hosts -3.4 and -3.0% | Yes |
| A session's messages inline, in place of a tree; its authority prefetched (`4f1667a`) | Not measured alone. They were 4% of the profile, and are 1.5% | Yes |
| Thin link-time optimisation | Side by side, hosts +2 and -3%, routers +10 and -6% | No |
| RustCrypto's AES-GCM, whose keys need no table | Hot, with a new key: 392 ns for a receipt and 486 for 280 bytes, against 253 and 285 | No |

In the two calm runs at 1,000,000 a second, hosts took 12.3 and 12.4 cores.

## Two designs for the wait

**One wait for all.** Each node waits the same time, which the machine's idle share sets, unless its batches are full.

**By the root of the traffic** (`71796ca`, `775d15c`; removed in `a67a619`). For a given number of wake-ups and trains, delay is least if each node *and each queue* waits in
inverse proportion to the root of its traffic. A busy router then wakes often but sends only its thick queues; the thin ones go once in each whole wait.
The model promised 313 ms across a cut in place of 345, on the same cores.

Full size at 1,000,000 a second for 15 s, with the cut at 10 s, on a quiet machine. The sender was a draft of that in `1f31d39`, which still sent copies after a router's notice.
Routers and replicas stayed up between the runs of a row.

| Design | Refused, of 15 million | Cores | The one run that was calm from 2 s until the cut |
| --- | --- | --- | --- |
| One wait | 25, 23 and 6% | 30.1 to 31.8 | Mean 76 to 86 ms; 630,000 trains and 56,000 routers' wake-ups a second; routers 15.3 cores |
| By the root | 40, 34 and 27%, with up to 1.2 cores stolen; 13% in a fourth run | 30.2 to 31.7 | Mean 84 to 91 ms; 519,000 and 68,000; routers 15.5 cores |

It trades trains for wake-ups as the model said, and gains nothing. Side by side, in its first form, routers cost 8 to 11% more at the same delay. Our guess is that a queue
which stays has gone cold by the time that it is sent, which the model did not price.

**Patience for short paths** was part of it at first (removed in `beab54f`): on thin links, packets that cross one or two links waited up to three more rounds. The model gave it
another 7%. With both, senders timed out falsely five to eight times as often. We blamed the patience, but never ran the one without the other.

**A common schedule,** on which hosts, edge routers and cores wake in the order of a path, was rejected on paper. It halves the mean wait of one trip. But a sweep over
a full machine takes most of a period, and a cut needs three trips, so the slowest message gains nothing.

## What tips it over

The calm runs had under 3 cores idle. The cut brought 900,000 false timeouts and a million probes within 5 s. The other five runs tipped in their first second and stayed so, delivering
600,000 to 770,000 a second; with the sender of `de849a6` it had been under 300,000, since each timeout ranked paths and many caused lookups.
Past that point a longer wait frees nothing: routers took 15 to 17 cores with half the trains.

**Holding timers while the host itself is late** (three times its longest recent lateness) seemed the cure, and was in all runs of the table but the fourth. That one was the best of its row.
Starvation is uneven: the hosts that fall seconds behind are not those whose timers fire. It was a local patch, and has no commit.

## Wrong guesses

- **"Cold code is half of a host's cost."** An old run at 50,000 a second bounds a wake-up at about 100 µs. The cost is in the messages.
- **"A model of trains and wake-ups can rank designs."** It predicts their numbers well, and their price badly.
