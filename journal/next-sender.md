# The next sender: its split by state, and the study's model on the real code

[Limits](limits.md) has what was built from this.

**Problem.** The sender is 7,000 lines that share one `Peer` and one `Context`. Timers now know of queues ([reported waits](reported-waits.md)), but nothing limits the load by them.

To find out what the transport study's rules are worth, I hooked them into the present sender, in place of its ladder, trials, windows and intake.
That is `patches/study-sender.patch`, of about 450 lines, for 178c01c2. It is a measuring tool and no base to build on: it checks every signature, scans every path for each packet, and has no rule for silent peers, the MTU or large messages.
[The trials' table](trials.md#baseline) has its figures.

## What held

Each rule turned off by itself, as the median of three seeds:

| Rule | Without it |
| --- | --- |
| **A limit for each part,** by the study's formula and constants | `OverloadCut` 190,000 unknown for none; `SlowRouters` 132,000 for none |
| **The same for a receiver,** from its receipts | `TwiceCapacity` 233,000 unknown and 44%, for none and 90%. This is the lab's case |
| A toll on limited parts | `SlowRouters` 74% for 83% |
| Spreading the resends after a down notice | Nothing. No workload here has a spare that is both tight and shallow |
| A copy from the second resend | `PeakCut` 602 ms for about 470 |
| Probes of the most suspect part | Not turned off. With them a protected flow is back on its spare after 3.6 s (FO-90) |

**`Spares` needs no limit at all:** 192 ms without, 105 with, against 2,229. What sinks 0.3 there is its own search, with 23 repeats in 100 packets against 0.3. Choosing a path for each packet, and one resend for each loss, is the gain.

## What did not

- **Loss on a full part is not evidence of a hostile one.** The study blames it. Excusing it raised `SlowRouters` from 70% to 83%, and `OverloadCut` from 55% to 65%.
- **Lines stay a third empty:** 65% against the study's 90%. I did not find out why. My guess is the toll of 250 ms beside a hold of 250 ms, with a refusal that looks only at the cheapest path.
- **A receiver's limit refuses at the peak:** 45 messages in `PeakCut` and 5,470 in `Stampede`, and none without it. A sparse flow's rate over 100 ms is mostly zero, so its limit falls to three messages a second. It needs a floor,
  or a longer average, and must not start while the wait is short.
- **The loss estimate is far worse than the ladder where nobody sends notices.** Of 300 seeds it broke 145 of `Machine`, 236 of `Routers`, 46 of `Tangle`, 40 of `Noise` and 6 of `Crowd`; 0.3 broke 3 of `Noise`. Those counts include the ladder's own bound.
  One try for each timeout cannot find one path among many dead ones. **Keep the cover and the probe of every path.**
- **Without the study's rule for stock routers it collapses behind them:** 192,000 unknown in `OverloadCut`, where 0.3 has 7. The prototype lacks that rule, so it is untested. Build it before the windows go.
- **A large message takes all tokens.** `LongLine` refused nearly every payment.
- **A liar costs 720 ms,** not 155: a message is held for 250 ms and then timed for 200 more.
- **The lab's queues are in hosts,** of which the study says little, and a host's own unread socket matters as much as any report.

## In the real lab

One run each, on a machine with a load of 60 to 100, so delays are high. 0.3 ran on the same machine half an hour before.

| | 0.3 | Prototype |
| --- | --- | --- |
| `spares` | 2,871 ms; `failover_1s` broken 229 times | 679 ms; every promise held |
| `overload-cut` | 5,148 ms; 1,026 unknown; 330,000 delivered | 1,859 ms; none unknown; 324,000 |
| `continents` | 774 ms | 537 ms |
| `hostile-border` | 1,492 ms | 2,594 ms |
| `heavy-flow` | 682,000 delivered; none unknown | **95,000; 32,722 unknown** |

No workload stands for the last, in which one sender's own processor binds. The prototype's cost for each packet may be all of it, or a sender may need a window
until its first report. It has not run at full size.

## The split

Five owners, none of which sees another's fields. `Sender` holds them and passes values. Each takes `now`, touches no packet, and is tested alone. Constants go into `tuning.rs`.

| Owner | Its state | It is told | It is asked | From today |
| --- | --- | --- | --- | --- |
| **Sessions** | Channels, numbers, messages and their fates, leases, knocks, restarts | Submissions, receipts, refusals | Pieces to send; whether a piece is still needed | Unchanged: `session`, `handshake`, `restart`, `message`, `fate`, `numbered`, `stranded`, `knock`, `lease`, `receipts` |
| **Recovery** | For each peer: packets in flight, the tries of each piece, the search's rung, the size that passes, one timer. For each path: its round trip. [`Waits`](../crates/endpoint/src/engine/sender/recovery/waits.rs) | Sent, answered, a part is down, a wait | What is overdue; how many paths a try takes; whether a peer is silent | `flight`, `timers`, `waits`, the ladder's three rungs, and `rtt` without steps and stalls |
| **Link health** | For each part: down, noticed, loss estimate, next probe | Answered or lost over these parts, unless congestion excuses it; notices; link states | The cost of these parts; which to probe | `links`; replaces `evidence`, `losses`, `record` and `trial` only if no trouble gets worse |
| **Congestion** | For each part and each receiver: limit, when set, proven until, paid until, rate sent | A checked report; a run of late answers; bytes sent | The hold and the toll of these parts | Replaces `window`, `rate`, `intake`, `baseline`, `patience` and `turnstile` |
| **Admission** | What waits, in the order of its tokens; bytes held by each peer | A new piece and its hold | Leave now, leave at a time, or busy | `backlog` |

Choice is then a function with no state: the cheapest candidate by latency, health, hold, toll and earlier tries.

**Rules that cross the owners:**

1. A new message books its path and its tokens when it is admitted. So its wait is known exactly, peers are served in order, and "busy" is said at once. It chooses again only if a part has failed meanwhile.
2. A resend takes tokens and never waits. Congestion may withhold copies and probes, but never the move.
3. A large message books one packet at a time, and only while the hold is under a round of batching. Payments then always find the line ahead of it. This is untried.
4. An unsigned report sets a limit for its own path only. Reports that would set a limit get the budget for signatures first.
5. A peer keeps its last choice until a part's record changes, so a calm host scans nothing. The rate sent is kept on the path, and summed for a part only when it is reported: ten more cache lines a message would cost 3 µs.
6. Whatever sends a call checks `Channel::takes` after the knock, and a session's policy comes from `Endpoint::policy_to`.

**Order.** Limits for receivers first, since they are the lab's collapse. Then the choice for each packet, which mends `Spares`. Then limits for links and routers with the guess for silent ones, and only then delete the windows.
