# The slowest messages across a cut

**Problem.** Across a cut at the peak the longest delay was about 500 ms, for a target of 300. [The last account](link-news.md) blamed knocks and first timeouts, from sending times alone.

**How I knew.** `patches/stories.patch` has each host keep its notices, timeouts, moves and holds in memory, and joins them with the receivers' delays after the run.
All full-size figures are single runs on 32 cores without AVX-512. Such a machine tips near 500,000 messages a second, so most runs are at 400,000.

## What the stories showed

| The slowest messages | Cause | The rule now |
| --- | --- | --- |
| Were resent at 140 ms and again at 260 | Only four packets of a search had copies. The fifth met the second dead link alone | Up to 12 that a notice rescues have copies |
| Waited 400 to 520 ms for a timeout, at a duct | A spare that fails with its trunk is idle, so its router doubted it after 1.3 s and warned nobody | A router polls an idle link that swallows 8 packets |
| The same, with an RTO of 300 ms | A guessed queue was added to a round trip that allowed for batching twice | The measured round trip bounds that |
| Left 250 to 400 ms after their notice | A second cut within 10 s barred every unheard path. The exception for notices held for one comparison only | It holds for the search, and a link that works again bars nothing |
| Knocked, in calm seconds too | One probe for 16 messages is too few for a small host. And a peer was expected for a minute only | It is expected for as long as a quiet session is kept. One message pays for a far peer's probe, see below |
| Spent 130 to 200 ms on the last way there | Batching, at up to ten nodes | A core router's wait grows last |

First timeouts were no part of the peak's tail: nearly every slow message there had its notice, 100 to 190 ms after it left.

**Processor time is delay here.** The batching wait grows by 22% for each core in use. And a small host that is preempted while the machine is full waits 100 ms, often between its choice of a path and its send.
After a cut hosts took 2 to 5 cores more, of which one went on comparing paths and on looking for the peers that a report concerns. So peers now take turns to probe a reported link,
do not compare paths each second while a link is down, nor at each timeout on a link that they have left. A few bits rule out the peers and links that no report concerns.

## What each change gained

| Change | Measured on | Without; with |
| --- | --- | --- |
| A core router's wait grows last | Full size, by itself: p99; the first and the second of five cuts | 164; 147 ms. 366; 323. 608; 377. Cores 26.8; 27.1 |
| Polls, with the turns at probing | `CarrierOutage`, median of three seeds; its probes in 100 messages | 651; 460 ms. 6.8; 3.8 |
| Copies for 32 packets and not 4 | The same; `PeakCut` | 460; 401. 337; 306 |
| A probe for each message, to near peers too | Full size: knocks in a run, the start's included | 16,600 in 30 s; 7,900 in 38 s |

The other changes were not measured apart.

## What did not pay

| Tried | Result |
| --- | --- |
| A copy after every notice, also if the new path shares nothing with the old | `PeakCut` 318 ms, against 306 |
| Packets past the copies take the path that is most apart | `PeakCut` 351, against 338; `Spares` 571, against 473 |
| Copies for 32 packets, whether rescued or new | `Spares` 700, against 461 |
| Reported waits overlap the RTO's margin, and are not added to it | No difference beyond the seeds' scatter |
| A last try that does not probe every path | 2 of 500 `Tangle` seeds broke, against none |
| Every peer's timer counts every guessed queue | A failover beside a longer line took 1.26 s. |
| Copies for up to 128 rescued packets | `Spares`, seed 1: 747 ms, against 450 with 12 and 519 with 4 |

**Keeping all leases** fails the test of a growing line, with 1,162 ms for 925. Quiet peers no longer knock, so their whole messages time out falsely and take the busy flow's tokens.
Two changes brought that to 964: an unproven limit is not set afresh in each round, and a quiet peer's timer counts a guess that has a limit. But the second left 57 outcomes unknown
on a full line with a short queue, against 8. The rule that is kept spends more only on round trips over 125 ms, which that test does not have.
At full size it leaves 4 to 23 knocks a second, from the sixth second on.

With it `Tangle` seed 3,000,208 took 1,088 ms, for a cause that has nothing to do with leases. A third link failed under a message's resends. Its peer moved to a sound path at 726 ms,
but the last try waited for its timeout at 954, since its own path had not been seen to fail. With `patches/last-try-follows.patch` it follows its peer to any path that is not failing, and that seed took 601 ms.

| 3,000 fresh `Tangle` seeds | Broken | p99 of their worst delays, ms | Probes in 100 messages |
| --- | --- | --- | --- |
| Before | 3 | 581 | 25.5 |
| Far peers' leases | 2 | 580 | 25.6 |
| And the last try follows | 3 | 562 | 25.5 |

That patch is not taken. It breaks no fewer fresh seeds, and on a later build seeds 121 and 4,004,025 broke with it: in each a large message left piece by piece for over a second, probably under a guessed limit.
On that build 3,000,208 passes without it. **Neither cause is mended;** which seeds meet them shifts with every change.

## Taking mechanisms out

Each was switched off by itself: on 200 seeds of four troubles, in the tests, or both.

| Mechanism | Without it | |
| --- | --- | --- |
| Giving up a knock when the network slows down | No test changes. Only a busy host sees that, and it has kept its leases | Deleted |
| Probing a detour at once | No test or workload gets worse | Deleted |
| A resend keeps apart from its loss | No trouble changes, but two tests of overload and long paths fail | Kept |
| Rivals on trial | Up to 44% fewer probes, but hard seeds and three dead routers break | Kept |
| The last try | `Tangle` at worst 892 ms, against 534 | Kept |
| Parking | Twice the resends to a stalled machine | Kept |
| Recall from a beaten path; whole parts; forgiving an absent peer; noise; a peer's own node delay | One seed of 200 breaks for each | Kept |
| Full and early knocks; barring; waiting for a barred path; the cap on a silent path's RTO; distrust after a false notice | Their own tests fail | Kept |
| Probes of a barred cover; the budget for silent peers; a report explains earlier suspects; the time limit on rung 2 | Nothing measurable, but the first two keep stated bounds, and the others are five lines each | Kept |

So halving the sender is not a matter of taking rules out one by one. Most of them serve promise 4's second half on hostile links: that a flow never uses such a link a second after its first loss.

## Where it stands

**The target of 300 ms is still missed.** The later builds have cheaper hosts too. All have the tracing, and all but those marked "before" spend more on leases.
Without that, knocks took up to 407 ms near the cut.

| | Across the fault, ms | Of messages due within a second of it | Longest of the run | Refused |
| --- | --- | --- | --- | --- |
| `peak-cut` before, 400,000/s | 591 | 591 | 591 | 0 |
| `peak-cut`, 500,000/s, seeds 1 and 3 | 329; 378 | 329; 304 | 595; 499, in the first second | 0 |
| `stampede`, on a draft | 515 | 515 | 515 | 0 |
| `carrier-outage` before, 300,000/s | 627 at the kill; 890 at the duct | The same | 890 | 0 |
| `carrier-outage`, 500,000/s | 1,114 at the kill | 431 | 4,966 | **1.6 million**, and 92 unknown |
| `bad-day` before, on a machine with 98 s stolen | Under 1,000 until all replicas restart | | 4,994 | 737 |

| Of the 329 ms | ms |
| --- | --- |
| To the link, its router's doubt, and the notice's way back | 108 |
| Between the host's choice of a path and its send, which I take for preemption. Most take under 10 | 117 |
| The other path, of which 40 are its links | 104 |

What is left is mostly want of a processor. Seed 3's worst came with the link states. `carrier-outage` tips when the carrier returns, and again after the duct. In `bad-day` 1,260 starting replicas starve the hosts.
Replicas also tick together, on 9 to 11 cores for 100 ms. In the first second every lease has ended, and every first message knocks.
A few messages a run, 5 to 24 packets, are told "no room" two or three times and take up to 440 ms. My guess is that the receiver has forgotten their path's networks, of which it keeps eight.

**Next:** profile the carrier's return, and pace a starting replica.

On six cores, `spares` took 386 ms in one run. `hostile-border` took 465 to 694 ms in four, against 465 to 480 in three of 0.3, and once a flow used a hostile link 1,012 ms after its loss.
