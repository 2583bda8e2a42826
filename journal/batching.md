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

## The choice

- The wait is a setting, 1 ms by default, because a router on its own machine gains nothing from
  8 ms. The lab sets 4 ms, or 8 ms from 1,000 nodes a machine.
- A round that begins late had to queue for a core. The wait then grows, to 12 ms, or to 32 ms if
  rounds are over 3 ms late. With 12 ms as the only ceiling, routers still took 11 of the 24 cores
  that an overloaded lab got, while hosts starved.
- Nothing waits while rounds are rarer than waiting would make them, and full batches shorten it.
- If waiting cuts the packet rate to a quarter, the senders are waiting for answers, and it stops.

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
