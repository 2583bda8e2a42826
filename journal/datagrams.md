# Datagrams: one packet each, offload, or bundles

## The problem

A router's checks are cheap: with bundles, one core forwards 7 million 172-byte packets a second.
With one packet per datagram it forwards about 500,000. The kernel's work per datagram is the cost.

## The options

All three are in the product, since a stock neighbour takes no bundles and not every kernel offers
offload. Commit `01d28ae` leaves the two socket options unset under `TESSA_VARIANT=no-offload`.

**One router alone**, on one core, in packets a second. Single runs of 2 s of `router_load`, before
the regrouping described below:

| Its neighbours send and receive | 172 bytes | 172, 576 and 1,400 mixed |
| --- | --- | --- |
| Single datagrams (the router still sends with GSO) | 410,000 to 500,000 | 194,000 to 268,000 |
| With GSO and GRO | 4,750,000 | 418,000 |
| Bundles | 7,160,000 | 2,240,000 |

Offload is nearly as good as bundles, but only for runs of equal length. Real traffic has none:
paths differ in length, and messages alternate with receipts.

**A network** of 60 members and 120 routers at 30,000 messages a second. The four ran at the same
time on one machine, so that they shared its noise:

| | Datagrams per packet | Routers' cores | Hosts' cores |
| --- | --- | --- | --- |
| One packet each, no offload | 1 | 2.80 | 1.21 |
| One packet each, GSO and GRO | 1 | 2.50 | 1.11 |
| Bundles within 1,500 bytes | 0.58 | 2.24 | 1.04 |
| Bundles within 60,000 bytes | 0.39 | 2.11 | 0.99 |

A second run gave 2.41, 2.21, 2.27 and 2.69 cores, the reverse order. There the pacer had backed
off differently: the first made 12,600 rounds a second and the last 27,900, with a median delay of
33 ms against 23. At a dozen packets a round, then, the number of rounds matters more than the
kind of datagram ([batching.md](batching.md)).

Once nodes that share a machine all settled on one wait, the comparison was fair. Four labs of 105
members at 40,000 messages a second each, at the same time, at `01d28ae`:

| | Routers' cores | Hosts' cores | All cores | Median delay |
| --- | --- | --- | --- | --- |
| One packet each, no offload | 2.35 | 1.2 | 4.03 | 79 ms |
| One packet each, GSO and GRO | 1.85 | 0.95 | 3.27 | 78 ms |
| Bundles within 1,500 bytes | 1.6 | 0.85 | 2.94 | 79 ms |
| Bundles within 60,000 bytes | 1.4 | 0.7 | 2.81 | 76 ms |

Bundles pay more as the load grows;
[earlier-figures.md](earlier-figures.md) has the highest rates at full size.

## The choice

Bundles where both ends agree, and offload otherwise. The agreement is a 3 s lease that every
bundle renews (a keepalive goes in one if need be), so replacing a router by a stock one needs no configuration, and idle peers exchange
nothing. Routers never ask hosts, because a stock application would read the question as an error.

## Mixed sizes against the stock router

With mixed sizes the router was only 1.5 to 1.65 times as fast as the stock one, against 3 times
for small packets: random sizes leave hardly any runs. Sorting a batch by length would
reorder flows, which TCP and QUIC take for loss. So `f898486` moves a packet only past packets of
other flows. With 16 flows a link that gave 2.1 to 2.5 times. One flow of random sizes cannot be
regrouped, and stays at 1.5 times.

We looked for the rest of that case in our own code, and it is not there: 92% of the router's time is
in system calls, and 28% is the kernel handing each datagram to the receiver's socket, which both
routers pay for on loopback. A router that cost nothing itself would reach 1.7 times. Runs of two or
three datagrams seemed too short to be worth splitting in the kernel, but they are (a local patch,
three alternating runs):

| One flow of mixed sizes | Packets a second per core |
| --- | --- |
| GSO from two datagrams on, as in the product | 254,000 to 272,000 |
| From three on | 214,000 to 238,000 |
| `sendmmsg` alone | 185,000 to 207,000 |
| The stock router | 132,000 to 164,000 |

A second look, against a fresh build of the stock router, gave 1.4 to 1.7 times, with 87% of our time in the
kernel. What is left is to let a packet overtake two of its own flow, which TCP and QUIC would bear. We keep the order.

## Not built

- Padding small bundles to one length, so that GSO applies under a 1,500-byte MTU. It spends
  bandwidth to save CPU, which is the wrong way round on a leased line.
- One socket for all of a router's links. It would save system calls, but each link's own address
  is what firewalls and outside fault scripts name.
