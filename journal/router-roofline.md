# What a router costs, and what is left to save

## The problem

At 1,000,000 messages a second on one machine, the 904 routers take 15 of 32 cores. A router that has a core
to itself forwards millions of packets a second, so this is not the checks.

## The roofline

The machines are virtual and show no hardware counters, so cycles are time at 2.6 GHz, and cache misses are read
from where the samples fall.

A message crosses 4.8 routers, and with its share of a receipt makes 6.6 packets sent. The unit of the kernel's work
is the **train**: one buffer for one next hop, however many datagrams it becomes. At a wait of 12 ms the flows of the full
topology make 630,000 trains and 131,000 wake-ups a second (counted from their paths).

| For each | System calls | Copies | What it waits for | Measured, in a lab of 105 members |
| --- | --- | --- | --- | --- |
| Wake-up | 4: sleep, two for the timer's slack, poll | | Stack, tables, each socket's state: all cold | About a fifth of a router's time |
| Train | 1 to send, at most 1 to receive | | The sender's and the receiver's socket, the route, a buffer that another core frees | 8 µs (21,000 cycles) to send and 2 µs to receive, with the copies |
| Packet | | 3 of about 600 bytes: from the kernel, into the queue, to the kernel. An emulated delay adds one | Its header, and the queue's end | 0.3 µs, of which the hop's AES is a tenth |

The kernel has 65% of a router's time, and no function of it has 4%. All three copies together are 6 to 11%. So a router
that cost nothing itself would save a third. The relay with no checks, hosts included, took 13.7 to 15.9 cores at a wait
of 12 ms. It has one socket a router. We keep one a link, so that no neighbour can fill another's buffer, and
because firewalls name them.

## The rounds

Four labs of 105 members ran side by side on a quiet 32-core machine, each at 80,000 messages a second with a fixed wait of
12 ms. Two labs of one build differ by 0.2% that way. Routers' CPU, in three runs:

| Round | Against `3600c31` | By itself | Kept |
| --- | --- | --- | --- |
| 1. `poll` in place of epoll and its list of busy sockets (`5b04c79`) | 0.969, 0.964, 0.976 | -3.0% | Yes, and it is half the code |
| 2. Prefetch the tables on waking (`0e1a67c`) | 0.955, 0.945, 0.965 | -1.5% | Yes |
| 3. io_uring: a round's reads in one call, its sends in another, with registered files (`9569e60`, removed in `1b18c4a`) | 0.991, 0.997, 0.997 | +4.2% | No |
| 4. The heap in huge pages (an environment variable; one run, on a busy machine) | | -0.8% | No: megabytes for each router |

**Round 1.** A socket in an epoll set has a waiter for good. So each datagram runs a callback at both ends, although a router
that gathers a batch is asleep on a timer. `poll` looks at every socket instead, which loads what the reads need anyway.

**Round 3.** Entering the kernel is 1% of the time, which is all that io_uring could save, and its rings and requests are more cold
memory. We did not build multishot receiving: it leaves a waiter on every socket, which is what round 1 removed.

**Waits by traffic** were tried in a model of the flows only. For a given CPU, delay is least if each node's wait goes with the square
root of its cost over its traffic. At equal cost (13.3 against 13.5 cores) that gave a 99th percentile of 72 ms against 76, and the same
99.9th. Cutting the wait short at 512 packets already does most of it: without that, 87 ms.

**No copy into the queue** was rejected on paper. A round's packets must lie somewhere until it ends, so one write to cold memory stays, and
the kernel would get a part for each packet. All of `memmove` is under 5%.

## Against the stock router

Our earlier lead of 2 to 4 times was unfair: the load overflowed the stock router's queue of 256, so it paid for packets that it then
dropped. It now gets `batch_size = 1024`. [earlier-figures.md](earlier-figures.md) has the figures.

The lead comes from GSO; without it, an earlier comparison gave 1.1 to 1.3 times. A run of equal packets goes through the sending half of the IP stack once, where the stock router goes
through it for each packet. In one flow of mixed sizes the runs are about two packets long, and 92% of our time is the kernel's. A
router that cost nothing would reach 1.5 times there, so twice is not to be had without reordering the flow.

That profile also showed 4% in page faults: a queue that reached the flush limit was shrunk and grown again each time.

## Wrong guesses

- **"Wake-ups dominate."** Sending does: 45% of the time, and it goes by trains. A longer wait helps mostly by making fewer of them.
- **"Questions about the line's size will add trains on thin links."** They are 0.3%.
- **"Side by side is immune to other work."** Only while the labs keep up. Starved, one build was 2 and 9% worse in two runs and
  4% better in a third. Only the quiet machine's runs are given above.

## No wait by default

A wait of 1 ms was the default, and grew to 32 ms whenever anything filled the machine. A lone message took 2 ms there and back over three routers.
A node with a core of its own needs no wait: what arrives during one round is the next round's batch. So the default is now none, and
growth is a setting that only crowded labs turn on.

Nodes that are set to wait were meant to stop when senders wait for answers. In a row of five they did not: while one waited, the others took
the slow exchange for a thin stream. In a simulated row, 1,549 of 2,321 exchanges were delayed. Now a wait that gathers no more than one and a half
packets a round pauses for 40 ms, and only a real batch resets the back-off: 126 of 39,145.

## Flattening the round

A packet's checks and copy take 110 to 120 ns when hot, and its share of a full-size lab's routers is about 3,600 ns. The kernel has 57% of that, and the rest is mostly first touches of
cold memory. So the target of a few microseconds a message **is missed by far:** these changes gain about 3%.

Side by side, the first four together could not be told from noise (1.85 cores against 1.84). So half the routers of one lab ran with a switch and half without, and changed places every 0.9 s
(`patches/router-switches.patch`). That was 105 members at a fixed 12 ms on 6 cores, which the load overfilled. Each figure is the mean of four pairs; with no switch they gave -0.4 to +0.7%.

| Change | Routers' CPU, by itself | Kept |
| --- | --- | --- |
| A thread finds a link's agreement by its socket, with no hash and no common lock | Not measured alone | Yes, for [lanes](lanes.md) |
| The send buffer is asked about only when it could be crowded | -0.3%, within the noise | Yes |
| Queues in use outlive the trimming | Not measured alone. Shedding nothing would now gain 0.6% | Yes |
| A lone plain datagram skips the joiner, arrivals within 50 µs share a time, and regrouping does not allocate | See below | Yes |
| The timer slack is set only when the wait changes | -0.8% | Yes |
| The room for a queue's next packet is prefetched | -2.1% | Yes |
| The same for the log of recent senders | +0.2% | No |
| No log of recent senders; no sampling by the lab's links (bounds) | -2.4%; -2.2% | |
| No prefetching on waking; no timer slack | +5.3%; +4.4% | |
| All checks inlined | None, when hot | No |

**Single datagrams.** `router_load` on one core of a busy machine, five runs in turn, in thousands a second: 352 to 473 for release 0.3, 304 to 352 with times of arrival, and 308 to 533 after the
fourth change. The medians are 382, 330 and 326, so **the 13% are not shown to be won back.** The kernel has 88% of that core, and under 1% is in its functions for stamps.

**Whole-program link-time optimisation** with one code unit had not finished after 9 minutes on a busy machine, where the usual build of our crates took 1.5 to 4.5. It was not run; [three](batching.md)
[earlier](peak-ceiling.md) [tries](spending-the-wait.md) at such optimisation gained nothing.

## At full size, with growing batches

One profile of 2 s, at 800,000 messages a second with waits of 24 ms and 8 in the cores, on 32 cores without AVX-512. Routers took about 14 cores, for 48,000 rounds, 500,000 sends and 7 million packets a second.

| Part | Share | Its largest pieces |
| --- | --- | --- |
| Sending | 36.5% | The receiver's half of the stack 12.7; the copy 5.7; the rest of making the buffer 6.4 |
| Receiving | 13.6% | The copy 4.5 |
| Polling; napping | 2.8; 2.7% | |
| Page faults, trimming, and reading the idle gauge | 1.6% | |
| Own code | 40.9% | Checking and queueing packets 9.2; their MACs 1.8; copies 2.8; cutting bundles 2.0 |

**What stands in the way** is the kernel's half, which goes by sends and bytes, and which a bare relay pays too. The three copies are 13%, and one could go at best. Entering the kernel is 1%, so io_uring has
nothing to save, as before. Signatures for notices do not show. Fewer sends are the one large lever, and [the hosts pay for those](short-paths-wait.md). Nothing further was built.
