# The slowest messages across a cut, traced again

**Problem.** At 1,000,000 a second the slowest messages took about 490 ms, of which 326 passed before the try that arrived.

**Result.** The maximum is set by hosts that wait for a core. One small rule has landed. Three more are patches, since together they cost failover on `small/spares`.

**How I knew.** `patches/rescue-stories.patch`, for 9b4edb0d with the first and the fourth rule below, has hosts keep their notices, timeouts, moves, long turns and socket waits in memory, and routers their doubts. Its script joins those with the receivers' delays, and tells each slow message's story.
The three runs whose stories I read were at full size on 32 cores, at 600,000 and 700,000 a second, since that machine tipped at 1,000,000. Other tenants took 0.1 to 1.1 cores.

## Where a rescued message's time goes

A typical one of the slowest hundred, at 600,000 a second:

| Step | ms |
| --- | --- |
| Due, and on its way to the link | 35 |
| The last packets that were on the link arrive | 16 to 30 |
| Silence, until the router doubts. All 24 doubts of six cuts came within 38 to 43 | 40 |
| The notice's way back, and its wait in the socket | 45 |
| The other path, of which 42 are its links | 140 |

That is about 285. No notice was missing or over its budget, and no resend waited for a budget, a window or a timer.

## What makes the maximum

| The slowest messages | Cause | The rule tried |
| --- | --- | --- |
| Left 20 to 175 ms after their notice: about two in three of the slowest hosts' | The host found new paths for all its peers, in 0.3 to 1.5 ms, and did its application's work before it sent anything. It was preempted meanwhile | Each peer's packets leave at once, the oldest first: `patches/rescues-first.patch` |
| Met a second dead link alone, and lost 90 to 170 ms more | Only 12 rescued packets had copies. The oldest got those, and had mostly crossed before the cut | Up to 128 have copies, within the host's budget: `patches/copies-for-all-rescued.patch` |
| Were told "no room" 1 to 2 s after a cut, and took up to 379 ms | Late copies of a last try pushed the path in use out of the eight whose networks a receiver keeps | It keeps those that the highest packet numbers have named. **Landed** |
| Were rescued from sound links 1.9 s after the cut | The link states stalled routers for 40 ms. Their neighbours doubted them, and on waking they repeated that to their own users: 11 of 22 false doubts, which began 1,100 searches | A router waits out a doubt that its own silence explains: `patches/own-silence.patch` |
| **Waited for a host that had no core** | See below | Not a matter of the sender |

## What each change gained

| Change | Measured on | Without; with |
| --- | --- | --- |
| Rescues leave first | Six cuts of one run at 600,000, the rules in turn. The slowest message, ms | 364, 595, 310; 354, 311, 350 |
| | The tenth slowest | 343, 548, 279; 319, 293, 300 |
| | A quiet machine, 1,000,000 a second: the slowest | 516, 513, 497; 484, 537, 493 |
| | The hundredth slowest | 435, 415, 380; 388, 402, 349 |
| | That machine at 500,000, with 32 s stolen: the slowest | 336, 344, 377; 379, 313, 328 |
| Copies for all that is rescued | `PeakCut`, 12 seeds: median and worst | 339 and 477; 316 and 477 |
| | `Spares`, 48 seeds | 327 and 618; 317 and 662 |
| | `CarrierOutage`, 12 seeds | 476 and 1,150; 506 and 1,150 |
| Paths kept by number | Its test. At full size it was the cause of the four slowest messages outside the cuts and the start | One "no room"; none |
| Own silence | Its test. It was switched together with the first rule, in runs with too few stalls to compare | A stalled router warns its users; it does not |

**Three cuts against three prove little.** One stall decides each figure, and the 595 had the whole machine slow. So sending first gains up to 30 ms at the hundredth slowest, and nothing that shows in the maximum.
The copies and the paths kept by number were in no full-size run.

The further copies are cheap at the peak. Of 23,809 rescues, 265 had over 12 packets, which is 800 packets more for each cut.
[An earlier trial](the-tail.md) had `Spares` at 747 ms with so many. That was one seed, and its seeds range from under 300 to over 600 with any number.
The pinned seed of `Spares` missed its 400 ms with the first rule alone, at 443, and holds with all four. On 40 seeds that rule changed nothing: 327 and 618; 321 and 542.

## Why three are not taken

The small workloads on a quiet machine, fc052785 against all four rules, with the same seeds. None refused a message.

| Longest delay, ms | Without | With |
| --- | --- | --- |
| `small/spares` | 366, 342, 385, 375, 360, 348, 337, 354, 359 | 346, 386, **481**, 344, **741**, **583**, **402**, **478**, 345 |
| `small/hostile-border` | 375, 490, 462, 388, 389, 441 | 645, 501, 411, 376, 376, 377. Once a flow left a link only after 1,081 ms |

I suspect the copies, which fill a thin spare just as the earlier trial said. The rules were not run apart there. **The simulator's `Spares` did not show this on 48 seeds,** and I was wrong to trust it over that trial.
`hostile-border` cuts no link, so no rescue should happen in it. On a busy machine it broke in two runs of three, with and without the rules.

The rule that has landed only chooses what a receiver forgets after more than eight paths have carried one session's messages. A sender steers the same whether a packet had room or not.
Every pinned seed sends the same packets with it, `Spares` and `HostileLinks` included, and 300 fresh seeds of each trouble gave the same figures.

**Next:** run each patch alone on `small/spares`. Give further copies only to a peer whose spares have no known rate.

**The patches' other costs.** A one-way cut that begins within a round trip and 70 ms of a router's own lateness is noticed up to that much later. A rescue costs one more system call for each peer.

## What stands in the way

**Hosts that stall.** Nearly every story over 330 ms has one turn of 80 to 430 ms, at the sender or the receiver, often for about a millisecond's work. Those hosts have a niceness of 11 to 14 in the lab. Meanwhile 4 to 6 cores are idle, and no router is late.
It is worst when the link states come. In one run the cut took 445 ms and they took 828: a host that has stalled comes back to 5,000 packets, and stalls again.
I did not find who holds the core. My one trace of `sched_switch` failed, since `perf` refuses the wall clock for tracepoints.

Not mended:

- **The first second** takes 525 to 565 ms at these rates. Those messages wait for a liveness probe, and so cross three times while hosts stall.
- **A cut soon after an overload** holds messages for 300 to 600 ms. Their new path is barred, so they wait for its probe. I take that for suspects that false timeouts have left.
- **A false timeout to a far peer is a last try at once,** on nine paths, since three of its RTOs exceed a second. Calm seconds had about 150 false timeouts each, so that matters only once hosts stall.

**Wrong guess:** that notices come late under load, because routers grow patient. The busiest links' patience was at its floor.
