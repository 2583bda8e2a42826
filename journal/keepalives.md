# Keepalives: quick warnings, slow verdicts

## The problem

A cut should be noticed in tens of milliseconds, but a dead link is signed, flooded and saved by
every replica, so a false one is dear. And 11,000 idle sessions should cost next to nothing.

## The choice

Silence is judged twice. After 70 ms on a busy link ([later from 38](several-failures.md)) it is *in doubt*: recent senders get an SCMP
hint, and packets are still forwarded. After 1,425 ms, busy or idle, it is *down*. Since that time
never changes, the pace can change without BFD's poll sequence, which the stock router discards.
Any valid packet counts as life, so a busy link needs few keepalives and an overflowing socket
kills no link.

A sender with one packet in the cut link has no second one to bounce. So a busy link keeps the
latest header of each sending socket for 250 ms, and warns them all.

## Against end-to-end detection alone

60 members, 30,000 messages a second, and the busiest core links cut until 800 endpoints are hit.
A local patch kept every link at the idle pace. Each pair ran at the same time.

| Seed | Worst delay alone | With quick keepalives | Resent alone | With |
| --- | --- | --- | --- | --- |
| 1 | 588 ms | 200 ms | 714 | 388 |
| 2 | 343 ms | 199 ms | 630 | 372 |
| 3 | 429 ms | 201 ms | 814 | 399 |

Commit `01d28ae` has that variant as `TESSA_VARIANT=slow-keepalives`. There, with 105 members at 40,000
messages a second and two labs of each at the same time, the worst delays were 344 and 340 ms alone
against 188 and 190, and about 1,000 messages were resent against 400.

They cost the routers 2 to 9% more CPU. End-to-end detection stays the main detector, since only it
sees a hostile link.

**False alarms under starvation.** The same network and load, which wants about 4.5 cores, held to
fewer with `taskset`, and with no fault. Single runs; doubts were counted over 4 s.

| Cores | Keepalives | False doubts a second | Links called down | Resent | Delivered of 300,048 |
| --- | --- | --- | --- | --- | --- |
| 3 | idle pace | 0 | 0 | 12,231 | 298,891 |
| 3 | quick | 0 | 0 | 70 | 300,048 |
| 2 | idle pace | 0 | 0 | 7,381 | 178,679 |
| 2 | quick | 1.1 | 0 | 8,477 | 198,376 |

The runs on 3 cores sit at the edge of overload, so their difference is probably chance.

## What failed

- **Idle routers woke 60 times a second**, at 55 to 130 µs each: once for each keepalive's arrival
  and once for its emulated delay. Now all routers send on multiples of the wall clock and read
  their neighbours' keepalives in one round, and the emulated link passes an unchanged keepalive
  at once (`a6b8637`). That gave 15 a second with 60 members. At full size it is 18, and 1.33
  cores for all routers, where we wanted under one. This gives up the RFC's jitter on purpose.
- **Starved routers were called dead.** Under a fair scheduler the busiest routers starve first.
  Theirs were the links that went down falsely, by the hundred each second, and every one fed more
  link states into the overload. A round with a backlog could last seconds, and keepalives went
  out only at its end. They now go out every 10 ms within a round (`9a57897`), and a router that
  was itself stalled gives its neighbours up to 1.5 s more.
- **Hints are not free.** We took a false doubt for harmless, as it drops nothing. One overloaded
  run sent 2.2 million hints, which made endpoints resend and search for paths. After a false alarm
  a link now waits half as long again as that silence lasted, for 3 s (`2a5d30b`).
