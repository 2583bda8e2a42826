# What wakes an idle router

**Problem.** An idle full-size lab takes 3.3 to 4.4 cores, against a target of 2. **The target is missed.**

On a slow machine, routers had 2.4 cores, replicas 1.9 and hosts 0.1. An idle router woke 21 times a second for 2.3 ticks. `strace` showed why: all nodes
send on the same tick, which takes a shared machine 40 ms or more, and a router rested for only 4 ms of it. Each later keepalive woke it alone.

| Option | Verdict |
| --- | --- |
| Fewer keepalives | Three in the detection time is the least, and cuts must be found as fast |
| Keepalives that wake nobody | They share a socket with payments, and UDP has no low-water mark |
| **Rest for 32 ms at a time until the tick is over** | Chosen, for routers of a crowded lab that have had no endpoint's packet for a second |

The first version rested three times whatever came, and missed the tick if a slow round had sent the keepalives as it went. Side by side with 105 members, it took routers
from 0.563 cores to 0.491, and from 20.9 rounds a second to 17.5. Now the rest ends when as many packets have come as keepalives left, or when a round finds none.
That version has not been measured by itself. One full-size run, on a slow machine with other tenants and with 5 s in place of that second, had 2.5 cores for routers and 2.5 for replicas.

**What is left.** Replicas alone take about the whole target: 6 to 8 wake-ups a second each, at about 200 µs. They read each router's report and each sibling's heartbeat as it comes, and have no batching wait.
