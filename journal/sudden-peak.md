# A million messages a second from a standing start

## The problem

At full size on 32 cores, 1,000,000 messages a second were calm once under way, but the start tipped the
lab over. Sampling the kernel's counters ten times a second showed that the machine was full within 0.2 s
and stayed so. Hosts then took 22 cores of user time where they need 15, with 700,000 false timeouts in 9 s,
each of which brings a resend, probes and a new choice of path. The backlog kept itself alive.

Runs below are 6 to 9 s, with the cut 3 s before the end, on fresh virtual machines. Those differ: some lost up
to 8 cores to other tenants, and we say so where it mattered. "Quarter" is 105 members on 8 cores, two variants
at the same time, with the idle gauge pointed at those cores. The variants were switches in a local patch, so
the losers have no commit.

## The rounds

| Round | Measured | Kept |
| --- | --- | --- |
| 1. Offers of bundles lapsed on idle links, so a peak began with plain packets. Keepalives now renew them (`3b5d3a8`) | No gain that we could show: 1.3 to 3.6 million refused with and without | Yes; it also serves the links that a failover moves to |
| 2. On an overloaded quarter, routers sent 43,000 keepalives a second in 108,000 datagrams, most of them to fill the gaps of thin links. The bar for the quick pace now rises with the wait (`79d3cf3`) | Routers -3.4%, side by side | Yes |
| 3. Routers prefetch all their tables on waking | Routers -3%, 1.6% in all. Prefetching the queues' tails as well: nothing | No: 70 lines in nine files |
| 4. Hosts starved while routers did not, so hosts were put ahead of small routers | Far worse: 5.7 million refused, against 20,078 with the old order. Both runs met a noisy host | No |
| 5. The reverse: routers three steps of niceness further ahead (`7f7fa25`), then three more (`30dc355`) | Quarter: 391 false timeouts against 14,479, which also bore a profiler. Full size: 401 ms across the cut against 556 | Yes |
| 6. The wait leaps to 48 ms when a node's traffic surges as the machine fills (`fdbc9ee`) | Quarter, overloaded: 28,000 to 73,000 refused with 48 ms as the limit, 100,000 to 113,000 with 32. With the leap, the start's longest delay was 330 ms against 531 | Yes |
| 7. Senders allow for the extra wait in their timeouts (`30dc355`) | Quarter: 16 to 29% fewer false timeouts. Full size: 2,507 against 9,890, and 556 ms against 1,120 | Yes, less 4 ms (`c2d5900`): in full it seemed to add 20 ms to a cut at half the load |
| 8. The lab touches memory and frees it just before time 0 (`7f7fa25`) | See below | Yes |
| 9. The wait starts to grow at 46% idle, not 36% (`30dc355`) | 500,000 a second: 263 ms on 24.5 cores, against 315 on 25.6 (a noisier run). With a rollover, alternated three times, it and the replicas' lower rank gave a median of 45 to 48 ms against 35 to 37, and late replies in two runs | No (`022150e`) |

Most rows rest on one or two runs. [earlier-figures.md](earlier-figures.md) has the result of all together.

**Why hosts go last.** A message that waits at its sender has no timer running and takes no room in a router.
One that waits in a router makes links look silent and senders resend. Giving hosts more of the machine only
let them make more of that work.

**Why the leap needs a surge.** A cut, a flood of link states or a compiler also fills the machine for a moment,
and 48 ms a hop would then land on the very messages that matter most. Only a peak multiplies a node's own traffic.

**The first run on a machine was the worst.** Buffers grow by about 700 MiB in the first second: held datagrams,
queues, the log of recent senders, the kernel's own. A page that the hypervisor has never backed is dear. A first
run spent half its time in the kernel, and collapsed even at 500,000 a second with a fixed 10 ms. That is probably
also why an [earlier run](batching.md) that started at 12 ms was "far worse, cause unknown"; we did not repeat it. With the
memory touched beforehand, a first run at 1,000,000 had a longest delay of 518 ms at its start.

## What binds

A million a second take 29 of the 32 cores, so the burst of a cut has little room. One run that lost a core to other
tenants tipped over at the cut, and refused 9,446 messages. Hosts take 12 cores, or 12 µs a message, and routers 15,
of which 60% is the kernel's. Both profiles are flat: no function has over a tenth of its role.

Thin links pay for round 2. On a crowded machine a link under 280 packets a second may get no quick warning, and its
senders then find a cut by their own timeouts, which [took 150 to 390 ms longer](keepalives.md).

These rounds were measured on one machine only. On many, `c2d5900` collapsed at 2,000,000 a second, but
[so did an earlier commit](many-machines.md) on the same machines. [peak-ceiling.md](peak-ceiling.md) has the later rounds.

Work that has nothing to do with the nodes still drives the wait to 32 ms. We hoped that the length of the run queue
would tell the two apart, but it read 240 on a machine with five idle cores, so we did not build on it.
