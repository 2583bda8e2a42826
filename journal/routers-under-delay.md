# False warnings of dead links fed the collapse

**The question.** On 51 crowded machines, [routers sent up to 780,000 hints of dead links, and replicas took twice their usual time](one-carrier.md). How many of those hints are false, do they feed a collapse, and what do the replicas do?
The jitter that causes them is that of real machines' lines, which one machine does not show.

## With and without them

`peak-cut` at 1,500,000 a second on 51 machines of 5 cores, at a wait of 8 ms, with the sender of b8d33ca1. A switch kept every link from doubt for 400 ms. The six runs alternated on one set, from which other tenants took 26 to 42 cores.

| Three runs each | Doubt after 38 to 70 ms | After 400 ms |
| --- | --- | --- |
| Doubts; two links were cut | 14,600; 29,100 (two runs) | 148; 579 |
| Hints that hosts got | 786,000; 414,000; 898,000 | 21,000; 9,400; 21,000 |
| Timeouts, millions | 12.8; 7.8; 14.1 | 2.3; 3.3; 3.3 |
| Resent, millions | 7.0; 3.4; 7.2 | 1.0; 1.6; 1.6 |
| Mbit/s into the median machine | 1,219; 1,140; 1,137 | 819; 932; 904 |
| Hosts' cores; replicas' | 80, 57, 81; 14, 14, 15 | 45, 55, 51; 11, 7, 9 |
| Refused, millions | 9.3; 2.2; 12.1 | 1.6; 1.4; 2.0 |
| Of those, with no end on a harmed machine | 3,400,000; 319,000; 4,600,000 | 9,600; 158,000; 36,000 |

**All but a few in a thousand doubts were false, and they fed the collapse.** Each has a link's recent senders resend, move to longer paths and look for more. The lookups are the replicas' extra work: they signed only 8 to 43 link states.
No run held every promise, since some machines lost over three of their five cores.

## The rule that was wrong

A link learnt only from a false alarm, and forgot it after 3 s. A silence of 69 ms taught it nothing, since 70 ms capped what its recent silences could add. So about 4,000 busy links each raised a false alarm every few seconds.

**Now a link learns from every silence that exceeds what its far end has promised,** and adds four times the worst such lateness of the last 4 to 8 s. The router's own naps do not count. That replaces the memory of false alarms.
A steady link is in doubt as soon as before.

## The options, played over recorded silences

[A patch](patches/silences.patch) records each silence of a busy link, and has the script. Cost weighs each false doubt by its link's traffic to the power 0.75. Patience is that of the 60 busiest links, 8 s into the load.
The one machine had a third of its processors stolen, so **the cost on a quiet one is not in this table.**

| Rule | Memory | 51 machines: doubts; cost | Patience: median; 90%, ms | One starved machine at 1,000,000 a second: doubts; cost; median patience |
| --- | --- | --- | --- | --- |
| Before | 3 s | 9,643; 1,067 | 70; 70 | 1,927; 141; 90 |
| Twice the lateness | 4 to 8 s | 1,169; 132 | 84; 116 | 336; 23; 134 |
| Four times | 2 to 4 s | 859; 114 | 89; 158 | 258; 18; 170 |
| **Four times** | **4 to 8 s** | **655; 72** | **94; 162** | **166; 9; 178** |
| Four times | 8 to 16 s | 561; 50 | 98; 178 | 134; 6; 182 |
| Eight times | 4 to 8 s | 474; 48 | 118; 254 | 116; 6; 266 |
| Four times the whole silence | 4 to 8 s | 410; 31 | 124; 192 | 151; 8; 188 |
| Always 400 ms | | 38; 5 | 400 | |

The seventh row would also slow a steady link that only keepalives fill, from 50 to 100 ms. Sharing false alarms among a router's links was rejected on paper: one slow neighbour would delay the warnings of a core link.

## What it costs

- **A flow leaves a starved router later,** since false hints were its signal. Over eight seeds of the fleet trial, crossing flows took 463 ms at the median and 629 at worst, for 269 and 320. `PeakCut` and `HeavyFlow` did not change.
- A cut of a link that has just been late is noticed later, by four times that lateness. After a silence of 370 ms no hint comes for 4 to 8 s, and senders go by their timers.

**Wrong turn:** counting a poll's late answer too. Its round trip is the least ever seen, so ordinary answers looked 15 to 45 ms late, and `HeavyFlow` went from 224 to 321 ms.

## With the rule, on another set

Three runs on 51 machines from which other tenants took 30 to 40 cores, with this rule and with a sender that undoes a false move (244b316d but for a few later commits, with thin link-time optimisation). They were not run in turn with the old code.

| Run | Doubts; hints | Timeouts; resent, millions | Refused; unknown | Refused with no end on a harmed machine | Those messages' share |
| --- | --- | --- | --- | --- | --- |
| `peak-cut`, 1,500,000 a second, machines just started | 5,294; 89,000 | 5.7; 2.7 | 3.3 million; 11,000 | 689,000 | 40% |
| `peak-cut`, 2,000,000 | 3,413; 59,000 | 6.1; 3.3 | 6.4 million; 2,900 | 3.3 million | 60% |
| The busiest machine's nodes paused for 10 s, at 1,000,000 | 1,297; 104,000 | 1.0; 0.5 | 220,000; 2,090 | 12,000, some to the paused machine | 41% |

Hints fell to about a tenth, as the recorded silences foretold. At 2,000,000 the old code had 11 and 20 million refused, and 165,000 and 293,000 unknown, on [a like set](one-carrier.md).
**All three still broke `failover_1s` and `busy_when_overloaded`,** and none lost or doubled a message.

**What stands in the way.** In each run 23 to 31 of the 51 machines were harmed, and the worst lost 3 to 4 of their 5 cores, where the peak needs about 2.7. No rule carries those hosts' messages.
But the others suffer too: three timeouts in five are still false, hosts send a probe for every nine messages, and the median line carries a third more for each message than in a calm run.
