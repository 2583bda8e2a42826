# One link on several cores

**Problem.** A router's threads shared out its sockets, so one link, and all that a member's own hosts sent, stayed on one core: about
400,000 plain packets a second. Nine tenths of that core are the kernel's, so only more cores help. The target was a million on four.

| Option | Verdict |
| --- | --- |
| Several sockets on the link's port, with a filter that steers by SCION's flow label | It needs nothing of the neighbour. But a bare forwarder stopped at 820,000 to 940,000 with any number of threads, since one pair of ports is one receive queue. And the kernel steers a train by its first datagram, so offload would reorder flows and part the pieces of a packet. Not built |
| One thread reads and checks, and others send | The reader bounds it, and bundles gain little. Not built |
| Ports by convention, such as the link's plus one | Members number their links' ports in a row. Not built |
| **A pair of ports for each thread, agreed in keepalives** | Chosen |

Hosts need no agreement: they have many ports, so `SO_REUSEPORT` shares them out. The first socket is bound without that option, so a second router at the
same address is still refused.

## Choices within it

- **The offer is in the flow label.** A packet of our own would count as a drop at stock and 0.3 routers, and bundles may be off.
- **A thread sends by its own lane,** and not by one that a flow's hash picks. A flow comes in on one thread, so it stays in order, and no packet changes cores.
- **Only heavy links get lanes.** Carriers hash ports onto different fibres, so each lane can fail alone and needs quick keepalives. A router with
  little traffic opens no port and sends nothing new.
- **Lanes prove nothing about the link.** Otherwise a cut of its own ports would go unnoticed, with control traffic and one thread's packets in it. They do
  count towards its being busy, or a link whose packets all took lanes would fall to the slow pace.
- **Lanes are counted from the thread that reads the link.** With lane 1 always on thread 1, neighbours of two threads would all meet the same two here.
- **Threads ring each other** when a link changes. They used to look every 25 ms, which would have delayed warnings now that several threads are the default.

Threads still share two things. A thread tries the watch's lock once a round, and goes on without it for up to 2 ms; a router with rated links also takes it
after each flush. And each peer's agreement on bundles has a lock, taken once a train. On a lane only one thread ever takes it.

## Measured

Two routers with one link, 24 pairs of hosts, packets of 172, 576 and 1,400 bytes, each checked. Loopback, 32 quiet cores, three runs in turn.

```sh
target/release/examples/router_load --one-link --cores 4 --streams 24 --seconds 2 --sizes 172,576,1400
```

| Plain packets, thousands a second | | Cores of each router |
| --- | --- | --- |
| One thread; hosts without offload | 386, 430, 404 | 0.99 |
| Four threads | **1,389, 1,397, 1,475** | 3.9 |
| Four threads; hosts with GSO and GRO | 2,686, 2,813, 2,279 | 3.6 to 3.8 |

On 12 cores of a busy machine, one run each, f5a2d216 with four threads against this: 498 and 745 (the load had only four cores), 1,093 and 3,381 with offload,
and 1,316 and 4,076 in bundles. With release 0.3 at the far end the link carried 414. With scionproto/scion 0.15.1 there, no packet came out wrong, and the load stalled 18 times in 4 s, which I take for that router's drops.

Loopback passes a train whole, which flatters the link between the routers. **No real network card has been tried.**

## What is left

- A link to a stock router is read by one thread.
- A single host is read by one thread of its router, unless it sends from several ports. A few heavy hosts may land on the same thread.
- The lab's routers have one thread, since one emulator sees all of a router's sockets. So no lab scenario has lanes.
