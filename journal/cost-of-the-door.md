# What the door costs

## The problem

With [the door](the-door.md), a full-size lab's replicas took a core more than 0.3's, the lab 1 to 2.8 GiB more, and its start 2 to 8 s longer.
The suspects were the second thread, mimalloc, the huge pages that are switched off for it, and the map. None had been timed alone.

**The causes are found, and only partly mended.** Replicas still cost more than in 0.3.

## Each suspect alone

One build with a switch for each. Six labs of 32 members ran side by side with no hosts, on a core each of a busy machine. One run; the figures are for all 96 replicas.

| | Start, processor s | Page faults, thousands | Idle wake-ups a second | Idle cores | MiB |
| --- | --- | --- | --- | --- | --- |
| Release 0.3 | 8.0 | 59 | 448 | 0.065 | 189 |
| With the door | 9.9 | 106 | 862 | 0.074 | 301 |
| The same on the C library's heap | 9.7 | 68 | 864 | 0.071 | 227 |
| **The worker left asleep, and fewer threads for batches** | 10.6 | 105 | 725 | 0.071 | 300 |
| That with huge pages | 14.9 | 57 | 744 | 0.070 | 988 |
| That with large blocks kept | 11.3 | 106 | 745 | 0.077 | 302 |

- **Memory is two thirds mimalloc's** (0.8 MiB a replica), and one third the thread's and newer code's.
- **Time is the two threads'.** The heap makes no difference, and a start checks as many signatures as before.
- **Huge pages** would be far worse. **The map** does nothing until a policy needs it, and is in no profile.

A starved replica of 0.3 read all that had come at one go, and acknowledged it in its replies. The door ranks high, so it woke for each packet and acknowledged it apart.
In a start of 105 members that doubled the time in `epoll_wait` and `sendmmsg`.

## What was changed

| Change | By itself |
| --- | --- |
| The door sleeps through the worker's turn, for 20 ms at most, and sends afterwards | All processes' time for the hosts' start, 32 members on 2 cores: 36.8 s to 28.2, with 0.3 at 21.5. **Doubtful:** a second run took 40.6, and 0.3 43.7. Routers there batch by the whole machine's idle time, which others changed |
| A heartbeat no longer wakes the worker. It is called for a change of the clock's standing, and for the sweep every 5 s | A sixth fewer idle wake-ups; no gain in time that shows |
| A batch gets one more thread for 128 segments, not for 16 | None that shows |
| The worker reads the member's folder | 6 ms a replica leave the routers' rank at a restart. Not timed |

## At full size

`tessaline.topo` at 200,000 messages a second with no fault, on 32 cores without AVX-512. One run each, in turn; it includes [the cap on ways](capping-ways.md).

| | Ready, s | Replicas' processor s until then | Idle cores | Replicas' cores under load | Replicas' GiB | All GiB |
| --- | --- | --- | --- | --- | --- | --- |
| Release 0.3 | 48.6 | 551 | 3.6 | 2.27 | 6.9 | 14.4 |
| Now, with frame pointers | 55.9 | 664 | 4.1 | 2.91 | 9.1 | 16.9 |

The start takes 1,190 processor seconds, which is 37 s of all cores, and is idle for most of another 17 s. So **30 s is out of reach** on such a machine without [fewer checks](cost-of-a-start.md).
An idle replica's profile is flat: it wakes with cold caches, about five times a second. The routers alone take over 2 idle cores there.

## Not kept

| Tried | Outcome |
| --- | --- |
| mimalloc's options for purging, retaining, reclaiming and reserving | 296 MiB with each, to within 1 |
| Only the door on mimalloc, leaving the C library's blocks for the worker to free ([patch](patches/door-alone-on-mimalloc.patch), for b4479227; its test was never run) | 0 to 0.24 MiB less a replica, in three starved pairs. Too little for more unsafe code |
| 0.2 s of margin for busy to whole sets, as for other questions | `a_replica_that_keeps_stalling_still_gives_fresh_answers_from_afar` fails. The late replies that were read were all to such questions, by 13 to 49 ms, at cores' speakers |

Next: both threads on the C library, each leaving the other's blocks to it, would gain 0.8 MiB at most. In the lab a core's door ranks with small routers, and could rank with its own.

## Wrong guesses

- **"mimalloc's pages for each size are the worker's, mostly."** The door's are nearly all of it.
- **"Small labs start 3 s later because of a timer."** With spare cores both releases take 9 s.
