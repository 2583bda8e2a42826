# The full peak on many machines, with witnesses

**The question.** 32 cores cannot carry 2,000,000 messages a second: [a program with no recovery needs 27](where-the-time-goes.md). So only many machines can say where the time goes at the full rate.
Once trouble no longer multiplies a sender's traffic, do the flows with no end on a harmed machine keep the promises? And is a machine's line bound by its datagrams or by its bytes?

**The machines.** 51 of 5 cores, the smallest set that has carried that rate, with an MTU of 9,000.
They are virtual, without AVX-512, and their traffic crosses tunnels that run on their own cores. All runs had one plan:

```sh
tessa lab plan peak-cut --machines … --cores 5 --underlay-mtu 9000 --batch-wait-ms 8 --dir plan
```

Both builds have thin link-time optimisation and no profile. **Old** is 33357ef1. **New** is d107bf7e, whose hosts add only a share for trouble; it also has cheaper hosts and replicas, so a difference is not that rule's alone.

## Every run, in order

| Build | Offered a second | Refused; unknown | Of those refused, with no end on a harmed machine | Harmed machines; their share of the messages | Median; 99%; longest, ms | Cores | Mbit/s into the median machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| New, on machines just started | 2,000,000 | **14.6 million;** 101,691 | 8.7 million | 11; 36% | 299; 2,359; 5,581 | 130 | 1,337 |
| Old | 2,000,000 | **14.0 million;** 31,851 | 11.2 million | 5; 18% | 320; 2,081; 5,517 | 129 | 1,358 |
| New | 1,000,000 | 2; 0 | 0 | 16; 49% | 49; 186; 2,320 | 63 | 482 |
| New | 1,500,000 | 90,351; 9 | 606 | 22; 64% | 69; 418; 5,252 | 88 | 817 |
| New | 2,000,000 | 28,897; 0 | 5,825 | 14; 44% | 78; 365; 3,024 | 96 | 1,026 |
| Old | 2,000,000 | **18.3 million;** 112,866 | 10.8 million | 15; 41% | 369; 2,556; 5,546 | 133 | 1,344 |
| New | 2,000,000 | 384,768; 1,375 | 3,066 | 7; 27% | 76; 549; 5,407 | 97 | 1,004 |

**Only the run at 1,000,000 held every promise,** with 856 ms across the cut. All others broke `failover_1s`. The new build's runs were compared message by message, and none was lost, doubled, or delivered although refused.
The old one's could be compared only by count. `perf` sampled a tenth to a fifth of the machines for a few seconds in the last three runs of the new build.

## Where the time goes at 2,000,000 a second

| | The best run | The first, which collapsed | The limit, and how it is counted |
| --- | --- | --- | --- |
| Longest delay across the cut, ms | 3,024, and some were refused | 5,497, and some were refused | 125: there, the notice back, and a way round |
| Cores of our processes | 96 | 130 | 27: [a program with no recovery](where-the-time-goes.md), on one machine and at a wait of 24 ms |
| Cores of the tunnels; stolen; idle | 36; 17; 76 | 37; 25; 31 | |
| **Hosts: half; 90%; the last** | | Its parts had no room for these | |
| Ready, s | 22; 24; 29 | | |
| Slowest message of the first second, ms | 619; 831; 1,204 | | |
| Across the cut | 832; 1,219; 3,025 | | |
| In the other 23 s | 1,310; 1,820; 2,424 | | |
| **Machines: half; 90%; the last** | | | |
| Cores not idle, of 5 | 3.5; 3.9; 4.4 | | |
| Most cores stolen in a second | 0.5; 2.0; 2.5 | 0.7; 1.3; 1.9 | |
| The witness's median echo, ms | 15; 22; 40 | 32; 42; 65 | 2 on idle machines |
| **Messages, ms: late host + unsent + lost + links + nodes** | | | |
| Typical | 79 = 8 + 3 + 0 + 11 + 57 | 321 = 30 + 61 + 8 + 17 + 206 | |
| The slowest 1% | 500 = 20 + 64 + 224 + 32 + 161 | 3,229 = 82 + 319 + 2,429 + 33 + 365 | |
| **Cores: computing; in the kernel; waiting for a core** | | | |
| Routers | 16; 22; 113 | 15; 20; 160 | |
| Hosts | 40; 8; 103 | 67; 10; 262 | |
| Replicas | 3.6; 1.4; 31 | 8.2; 2.7; 171 | |
| Idle for a disk | 0.05 | 0.06 | |
| Messages resent; bytes that hosts sent for each one delivered | 2%; 988 | 13%; 1,232 | 950 when calm |

Where a message's ends are on two machines, its last stage is taken as half of its acknowledgement's round trip.

## Why the last were last

- **Slower machines, first.** In the three runs at 1,500,000 or more that did not collapse, 80 to 99% of the refusals had an end on a harmed machine. Those machines lose up to 3.5 of their 5 cores, and are others in each run.
- **But the rest did not keep the promise either:** 1,200 to 2,700 of their messages took over 1 s. With 7 to 22 machines harmed, most paths cross one.
- **The slowest wait for their own sender.** Nearly half of the slowest 1%'s time is between the first try and the one that arrived. The slowest of the best run left at 2, 249 and 2,662 ms. I did not trace what held it for 2.4 s; a limit on resends is my guess.
- **A typical message waits in nodes,** for 57 ms. The batching wait had grown to 20 ms on the fullest machine, and a bare echo took 15.

## The answers

1. **The collapse is rarer, and not gone:** one run in three, against two in two. Its machines had just started, so all their memory was untouched; whether that tipped it is not known.
   Once tipped, the new build is no better. A line then carries a third more bytes for a quarter fewer messages. Hosts' own bytes explain a quarter more for each message, so the rest is longer paths: the median one grows from 11 to 17 ms.
   **Resends and moves still multiply traffic,** and no share bounds them.
2. **A line's cost follows its datagrams, and those hardly follow the load.** From 1,000,000 to 2,000,000 a second the median machine's bytes doubled, while its datagrams rose from 28,000 to 37,000 a second and its tunnel from 0.58 to 0.71 of a core.
   In the runs that did not collapse, a tunnel's time correlated with its datagrams (0.79 to 0.91) more than with its bytes (0.50 to 0.81). So a carrier that packs them might save a third of a core on each. That is an estimate.
3. **No tunnel was full:** the busiest took 0.91 of a core. In the collapsed runs the median machine had under 0.15 of a core idle in its worst second. Processors bound these runs, and not lines.

## Wrong guesses

- **"A part has room for the hosts' phases."** In the collapsed runs most parts dropped them and the timeline, and the merge showed the other hosts' as if they were all. The file beside a part now has every figure.
- **"Few machines are harmed, so leaving their flows out costs 5% of the messages."** It costs 18 to 64%, when one bad second counts for the whole run.
