# Where the peak's worst delay goes, and keeping leases

**Problem.** Across a cut at 500,000 messages a second, 0.2's longest delay was 381 to 449 ms and 0.3's is 508 to 619. The floor is about 85 ms, plus detection and batching.

**How I knew.** In a full-size run of 0.3, each of the twelve slowest messages left once, 370 to 473 ms after it was due, and none had been lost.
They had waited for a knock, which is a round trip before the way there. The worst delay of each second was 340 to 420 ms with no fault at all.

| Option | |
| --- | --- |
| Skip the knock where it is dear | A message to a peer that has gone would end unknown and not "not sent". That rule stays |
| A longer lease | A planned stop must wait it out |
| Count the peer's own messages as answers | Few pairs send both ways |
| **Probe before the lease ends** | The same proof, off the message's path. Chosen |

A flow of λ messages a second needs λ/(e^(2λ) − 1) probes a second, and had λe^(−3λ) knocks. At the peak all probes together rose from 820,000 to 900,000, among 31 million packets.

**The first version probed too eagerly.** It saved up one probe for each peer, and probed on any path and in any state. Eight tests of restraint and of hard seeds failed: bursts after a
pause paid for probes that came too late to help, and deep queues got more packets. Now nothing is saved up, and a round trip under 50 ms or an overloaded peer gets none.

## What it gains

By itself, in the [trials](trials.md), as the median and the worst of five seeds: `PeakCut` from 474 and 535 ms to 338 and 381; `Continents` from 409 and 437 to 324 and 358.

At full size, together with [reported waits](reported-waits.md): 32 cores, an MTU of 1,500, the two builds in turn.

| 500,000/s | 0.3 | Now |
| --- | --- | --- |
| Longest delay across the cut, ms | 5,404 (the machine's host was busy), 524, 619 | 445, 533, 449 |
| Longest of the run | 5,551, 524, 619 | 2,219, 533, 469 |
| Refused | 1.9 million, 0, 0 | 6,139, 0, 0 |
| The worst of a calm second, typically | 350 | 295 |
| p99.9, in the last two runs | 252, 244 | 227, 211 |
| Off the link, in those | 560, 684 | 596, 916 |
| Cores, in those | 27.0, 26.9 | 27.2, 27.2 |

## Where the rest goes

The target of 300 ms is missed, and on this machine no sender can meet it.

| Part | ms | Evidence |
| --- | --- | --- |
| One way, on a long path of a full machine | 130 to 300 | The worst of a calm second. Paths are up to 60 ms long; the rest is batching at each of up to ten nodes. The median is 56 |
| Until the notice has come | 130 to 185 | When the slowest messages first went again |
| **A resend onto the other cut link** | 140 to 215 more | The slowest messages at the cut went three or four times, as at 16, 183, 398 and 458 ms. The scenario cuts two links of one core |
| Link states, 2 s after the cut | Up to 100 more | The mean rose from 70 to 104 ms in 0.3 |

The third row is my reading of those times; I did not record the paths. Two things set the longest delay of a whole run, and neither is the cut:

- **The repair, at 20 s.** Hosts fall behind by 250 ms in a good run, and by 2 to 3 s in a bad one, which is where the 6,139 were refused. 0.3 refused a million there in one run of five.
- **The first second,** at 430 to 520 ms. Every lease has ended by then, and every first message knocks.

**Next,** in the order of their gains: spread the route updates that follow a link state, up as well as down; send a rescued packet by a path that shares no member with
the failed link, or with a copy; and cut the cost of a round, which sets the batching wait.
