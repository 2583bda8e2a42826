# How long to wait for a batch

## The problem

At full size and only 50,000 messages a second, the routers took 15 of 32 cores. Each woke 250
times a second for two or three packets, at 67 µs a wake-up. The profile was flat: no function had
over 7%. With 2,700 processes every wake-up starts with cold caches, and in a virtual machine the
timer and the halt are dear too. Link-time optimisation changed nothing (9.4 cores against 9.4 on a
120-member network). The lever is fewer rounds.

## Measured

One full-size run, with the wait and the timer slack switched every 4 s by a local patch, so that
all variants met the same machine. Cores of routers and of hosts, from samples of 2.6 s:

| Wait | Timer slack | 50,000 messages/s | 250,000 messages/s |
| --- | --- | --- | --- |
| 4 ms | none | 14.6 and 4.5 | 16.1 and 7.7 |
| 4 ms | a quarter | 13.1 and 4.1 | 13.7 and 6.9 |
| 8 ms | none | 10.6 and 4.1 | 12.2 and 6.4 |
| 8 ms | a quarter | 9.6 and 3.5 | 10.6 to 11.8, and 5.3 to 6.2 |

Five times the load costs the routers about a sixth more. Slack lets one timer interrupt wake
several processes. The run did not separate the delays by variant; a packet waits half the time on
average, at about five routers and two hosts.

## No one wait is right

Each millisecond of wait adds about 10 ms to the worst delay across a cut, which is three trips. A
later full-size run switched a fixed wait every 4 s, with compilers running beside it:

| Messages/s | Wait | Cores of all nodes | Mean and longest delay | Routers' rounds over 2 ms late |
| --- | --- | --- | --- | --- |
| 50,000 | 4 ms | 20.2 | 27 and 85 ms | 0.4% |
| 50,000 | 8 ms | 14.8 | 42 and 137 ms | 0.3% |
| 500,000 | 6 ms | 30.3 | tipped over | 8% |
| 500,000 | 8 ms | 26.6 | 44 and 159 ms | 0.8% |
| 500,000 | 12 ms | 21.9 | 54 and 164 ms | 0.7% |
| 1,000,000 | 16 ms | 26.0 | 57 and 309 ms | 1.0% |
| 1,000,000 | 32 ms | 24.6 | 84 ms; still draining the overload | 1.8% |

So the same machine wants 4, 8 or 16 ms, and the last column cannot say which until it is too late.

## Three controllers

**By lateness** (until `5318294`). A round that began 0.5 ms late raised the wait towards 12 ms, and
one 3 ms late towards 32. Timer slack alone makes one round in nine that late, so it sat near 12 ms at
any load. Routers go first in the lab's scheduling, so they stayed there while hosts starved. Hosts
also took their idle sleep for lateness, and the quietest waited longest.

**Towards a fixed idle share** (`5318294`, until `0b789ee`). Every node reads the machine's idle time, a few times a second, and scales its wait
until 15% is idle. All see one signal, so we expected them to move together with no coordinator.

Alternated three times on a machine of their own, with 300 members and the rate stepped every 4 s.
The second also has hosts touch their memory beforehand. The first pair ran while the machine was slow.

| Step | Figure | By lateness | By idle time |
| --- | --- | --- | --- |
| 1,100,000/s from time 0 | Longest delay | 4,080, 306, 194 ms | 5,096, 445, 441 ms |
| 55,000/s | Mean delay at its end; idle cores | 84, 53, 49 ms; 18 to 19 | 45, 28, 27 ms; 6 to 9 |
| 605,000/s | Mean delay at its end; idle cores | 66, 52, 48 ms; 5 to 6 | 55, 54, 49 ms; 4 to 5 |
| 1,320,000/s | Longest delay | 5,289, 3,764, 2,951 ms | 3,526, 4,040, 1,130 ms |
| Whole run | Refused | 4,148,852; 673,029; 537,117 | 731,476; 706,683; 355 |

It halves the delay at low load and carries somewhat more at the top. It costs 11 more cores at low
load, where they are spare, and starts from a short wait, so a sudden peak is met 0.3 s later.

**As a function of the idle share** (`0b789ee`). They did not move together. On a quiet machine at
500,000 a second the second controller took 28.7 cores for a mean delay of 50 ms, where a fixed 8 ms had
taken 26.6 for 44. Each node integrated by itself, and a very late round added to its wait. Hosts are late
more often, so by our reading they wound up to the limit, and routers spent what that saved. Now the idle
share names a wait, the same for all, and each node only smooths its way there. Full size, 500,000 a second:

| Controller | Worst delay across the cut, by seed | Median | Cores of routers; hosts; all |
| --- | --- | --- | --- |
| Towards 15% idle (`de53dc7`, `55c0282`) | 297 and 529 (both seed 1), 243 | 49 ms | 17.8; 8.1; 28.7 |
| A function that starts at 24% idle | 250, 251 | 40 ms | 16.7; 9.7; 29.3 |
| **The same from 36% idle** | 239, 234, 282 | 39 ms | 15.8; 9.3; 27.8 |

Fixed waits of 8 and 11 ms gave 214 and 220 ms in shortened runs, so a longer wait would probably save several
cores for little delay. We did not get to try a higher start than 36%.

At 1,000,000 a second from time 0 it is too slow: the backlog of the first moments took 9 s to clear, with
152,531 messages refused, though the rest of that run was calm. We guessed that starting at 12 ms would
cure it. That run was far worse, with 23% refused, and we do not know why. An earlier run that other
work had held at 32 ms from the start kept every promise, with a worst delay of 480 ms on 25 cores.
[sudden-peak.md](sudden-peak.md) takes it from there.

## The choice

- The wait is a setting, 1 ms by default, because a router on its own machine gains nothing from
  more. The lab sets 4 ms where many nodes share a machine.
- It grows by idle time, up to 32 ms (48 for a surge), but only in a node that has had to queue for a core. On a roomy
  machine a round over 3 ms late also raises it, for nodes that are held to a few of its cores.
- Nothing waits while rounds are rarer than waiting would make them, and full batches shorten it.
- If waiting cuts the packet rate to a quarter, the senders are waiting for answers, and it stops.

Its weakness is that idle time does not say who took the rest. Other work that fills the machine
drives the wait to 32 ms even if it would have yielded. That errs towards delay, not collapse.

## What failed

- The first pacer (`b455867`) waited only if a wait gathered three packets, to spare
  request-and-answer traffic. A thin open-loop stream looks the same, so exactly the many lightly
  loaded routers never waited. Comparing the rate before and after tells the two apart.
- Control packets were inserted at the front of a queue by rotating it. "Rare", we thought; under
  overload that was a tenth of the routers' time (fixed in `a2215a7`).

## The emulated delay costs no extra tick

A delay queue at the sender would release a datagram at the sender's next round, and it would then
wait for the receiver's: two waits per link where a real cable has one. So the receiver holds it,
counting from the kernel's arrival time, and releases it in its own next round.

## A second look: the worst delay is not the wait's

Calm seconds at the peak had a worst delay of about 295 ms. My guess was a sawtooth: replicas all work on one tick, which fills the machine for a moment, so the wait
would leap towards 32 ms each time. `patches/wait-by-class.patch` switched rules every 7 s within one full-size run, at 300,000 messages a second on a slow
machine that lost 0.4 to 2.1 cores to other tenants. Rows are in the order of the run, and the first ones met the most of that.

| Rule | The median node's wait, ms | Routers' cores | Idle cores | Mean delay, ms | Worst of 100 ms, typically |
| --- | --- | --- | --- | --- | --- |
| One time constant of 1.5 s, no hurry | 16 to 18 | 12.7 | 4.0 | 93 | 331 |
| **As it is** | 14 to 18 | 13.1 | 4.5 | 84 | 291 |
| One time constant | 15 to 17 | 12.7 | 4.4 | 85 | 302 |
| **As it is** | 13 to 16 | 13.3 | 5.0 | 76 | 286 |
| One time constant of 3 s | 13 to 15 | 13.4 | 4.6 | 76 | 288 |
| 1.5 s, and each member's tick at a phase of its own | 14 to 15 | 12.9 | 4.6 | 74 | 288 |
| As it is, with those phases | 14 to 17 | 12.8 | 4.4 | 75 | 285 |
| Fixed: 5 ms in core routers, 18 elsewhere | | 14.3 | 4.9 | 71 | 263 |
| Fixed: 14 ms | | 13.3 | 5.1 | 66 | 301 |

**The guess was wrong.** The wait ripples by 3 or 4 ms, and taking the ripple away changes nothing. So the rule stays.

Short waits in core routers gained 8% in that one sample, and cost those routers 2.3 cores. With 105 members, 24 ms with cores at 6 gave 218 ms where 24 for all gave 260, and 12 with cores at 4 gave 157 where 12 for all gave
188; each cost 0.4 to 0.5 cores of 8. There, with one wait for all, the mean was about 15 ms plus 2.9 waits, and the worst 50 ms plus 8.7 waits, so a shorter wait for all buys about as much.
That agrees with [waits by traffic](spending-the-wait.md).

By that line a wait of 15 ms explains 180 to 200 ms. The rest is messages that need more than one trip: resends and [knocks](keeping-leases.md).

No wait cures an overload. On another slow machine 500,000 a second tipped at the start, with 32 ms fixed, and stayed so for 94 s under every wait from 8 to 48 ms.
