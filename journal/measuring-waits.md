# Measuring waits

**Problem.** At 1M messages/s over 88% of the sender's timeouts are false, since silence can be a queue, a stall or a cut. A
packet-level model (`patches/notices-model.rs`) showed that a sender does well if each queue reports a `wait`, and a `share`:
the rate it can serve over the rate of arrivals. The model knows both exactly. A real process does not know how much lies unread, nor how fast
it is. Can it measure them, what does that cost, and do they tell a stall from overload on the real peak?

**Answer.** `wait` is cheap and tells a healthy machine from an overloaded one at once. `share` seldom calls a healthy machine overloaded (2.5% of busy packets),
but takes a quarter to a half of an overloaded host's busy packets for a stall's. And **on a full machine the queues are in the hosts, not in the routers.**

## The backlog

The wait runs from the kernel's time of arrival (`SO_TIMESTAMPNS`), or from the end of a deliberate batching wait if that is later.
At 500,000/s the median packet lies 11 to 15 ms in a router's socket on purpose, so without that rule every router would be busy all the time.

| Way to get `share` | Verdict |
| --- | --- |
| Count arrivals, as the model does | What is unread cannot be counted. `SO_MEMINFO` gives buffer memory, not packets, for a system call a socket |
| One over the share of time spent working | Never below 1, so it cannot say by how much to slow down |
| **Pace:** arrival time got through, over the time that it took, in windows of 12.5 ms; the better of the last two | Kept. With Poisson arrivals it finds 1.3, 2 and 8 times overload within 50 ms, and calls a stall of 20 to 300 ms a stall from its first packet on |
| A gauge for each socket | A light socket on a starved router sees a share of 2. Taking a round as one piece of work, dated by its oldest train, needs one gauge and still sees one hot socket |
| Pace, **held to one over the share of the last 500 ms that was stalls** | Kept, after the first full-size runs. See below |

## On the real peak

`peak-cut` for 20 s at full size (904 routers, 512 hosts) on 32 quiet cores, MTU 1,500, with the sender of 0.3. `patches/trace-waits.patch` wrote
every round of every process to a file. Packets are weighted by their round's oldest wait, which overstates. Each row is one run; ranges are over its phases from second 3 on.

| Load | Who | Wait p50; p99, ms | Packets over 10 ms | Of those, share at most 1.25: by pace alone | With the rule on stalls |
| --- | --- | --- | --- | --- | --- |
| 500,000/s, before the cut | Routers | 0; 1 | 0.0% | 0% | 0% |
| | Hosts | 0; 21 | 3.7% | 2.5% | 2.5% |
| 1M/s (618,000 delivered) | Routers | 0; 16 to 25 | 1.9 to 2.6% | 9 to 14% | 10 to 17% |
| | Hosts | 71 to 161; 771 to 1,300 | 79 to 87% | 30 to 39% | 54 to 67% |
| 2M/s (608,000 delivered) | Routers | 0; 17 to 41 | 2.2 to 5.3% | 6 to 9% | 6 to 9% |
| | Hosts | 175 to 263; 1,030 to 2,690 | 88 to 92% | 38 to 44% | 71 to 78% |
| 500,000/s, pauses of 150 ms | Routers | 0; 15 to 17 | 1.2 to 1.5% | 29 to 41% | 41% |
| | Hosts | 1 to 10; 283 to 662 | 36 to 50% | 25 to 36% | 25 to 46% |
| 3,000/s on 48 routers, a pause of 150 ms | Routers; hosts | 0; 3 and 7 | 0.3%; 0.8% | 0% | 0% |

- **The model's "all routers' CPU at 2×" does not happen on one machine.** The scheduler favours the light routers, which stay as quick at 2M/s as at 1M/s. The heavy hosts
  starve: single rounds take up to 900 ms. So in the lab a sender must heed its receivers' waits and its own socket's, and routers' notices are rare.
- **A starved process does not look like a slow one.** It goes from stall to stall and catches up after each, so its pace is about 1, with much noise, and
  the better of two windows read as a stall six times in ten. Counting the time spent stalled nearly doubles what is found, and changes nothing on a healthy machine. Of
  waits over 100 ms it finds 80 to 91%, against 45 to 54%.
- So a limit should not rest on one report's `share`. Several busy reports in a row are the surer sign: in a first set of runs, which understated waits, 66 to 91% of an overloaded host's busy packets
  came after 100 ms of unbroken busy rounds, against 2 to 16% at 500,000/s.
- With this sender a pause at 500,000/s is no mere stall. Pausing a domain's first hosts and one core's routers for 150 ms kept 35 to 50% of all hosts' packets waiting for 4 s,
  raised the routers' packets by half, and had 40,937 messages refused. So the rows on those pauses cannot say how often a stall is taken for overload. Only the small lab shows a clean one; **a pause on a
  full-size lab with room to spare has not been run.**
- Of two runs at 500,000/s, one held every promise, with 561 ms at worst. The other, on a noisier machine, tipped over 2 s after the cut, as 0.3 sometimes does. Its hosts went from 4% of
  packets waiting to 76%, and its routers from none to 6%.

Two mistakes of mine. The first trace took every nap to end when it began, even one that was already overdue, and so hid most of the hosts' waits. And
the lab's links let a datagram through at once if it has spent its delay in the socket, which made a link's latency look like backlog until they moved its time of arrival too.

## Cost

`router_load` on a quiet machine, one core, thousands of packets a second in three alternating runs.

| Neighbours | 0.3 | Measuring | Change of the median | Measuring, and every packet meets a busy backlog |
| --- | --- | --- | --- | --- |
| Plain, one datagram at a time, 172 bytes | 421, 446, 468 | 352, 389, 407 | -13% | 383, 387, 419 |
| Plain, with GSO and GRO | 3,120, 3,183, 3,285 | 2,956, 3,067, 3,148 | -4% | 2,484, 2,622, 2,751 |
| Bundles, mixed sizes | 2,093, 2,280, 2,467 | 2,079, 2,122, 2,452 | -7%, within the range | 1,734, 1,842, 2,066 |

The cost is for each train, not each packet: the kernel's stamp, and a look at the clock. Since then a router times only the first train of a read that has not waited. That was
measured only on a busy machine, where the first row's medians of seven were 392, 347 before and 363 after, with ranges wider than those gaps.

## A link's queue

| Option | For | Against |
| --- | --- | --- |
| **Work the queue out from a given rate** (kept) | No packet is held, no timer, nothing a packet: the bytes of each flush are added once. Threads share it through the watch | Priority can only mean being dropped last. The rate must be right |
| Hold packets in the router, and send at the rate | Real priority | A timer for each rated link, and a lead as long as the batching wait, which is up to 48 ms. The model's priority is a drop threshold too |
| Ask the kernel for the unsent bytes | No setting | Sees only our own card, not a carrier's shaper |
| Measure one-way delay between the two routers | No setting, and it sees a rate that falls | See below |

The bytes are counted after bundling, with IP headers. An estimate for each packet would be off by 14% for a receipt, and a queue is the sum of such errors.
The wait is read before the round's own packets are added, so a batch is no queue. The lab sets the rate from its topology, and `degrade` changes nothing in the router.

**A rate that is not given, or falls unannounced,** leaves the router silent about that link. Hosts must therefore keep their own guess from late answers for every link, whatever its member announces.
In the model, one link at twice its rate that says nothing costs 378 ms and no refusal. If all are silent and have queues of 50 ms, goodput is 57% against 91%.

Measuring it was not built. It needs a stamp in each busy link's stream, which 0.3 would count as malformed, and an echo. Worse, a route that grows 150 ms longer
looks like a standing queue until the least delay is forgotten, and senders would slow down all that time for nothing. A safe version would report only while fewer bytes arrive
than were sent *and* the delay has grown. It can be judged once a sender has limits.
