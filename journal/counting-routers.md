# Counting a path's routers

**Problem.** A host priced a path by its announced latency and its networks. But a packet that enters and leaves a network by two routers waits twice there, and on a crowded machine
a router's wait is longer than most links. The peak's paths had 4.6 routers, and one message in eleven passed nine or more.

**What was missing.** Entries already tag the routers of their two interfaces. Only peering links had none, so those tags are now a third field of that extension, at two bytes a link.
0.4 reads two fields and skips the rest. The tags stay out of an entry's stamp, since a neighbour on 0.4 computes that too, and would ask for a new signature for ever.
A network that says nothing counts as two routers. One that lies attracts traffic, as it could by its latency.

## The price

A model of the full topology, in which every path is known:

| Price of a round trip through a network; a router, ms | Routers | Nine or more | Links, ms |
| --- | --- | --- | --- |
| 4; 0, as before | 4.62 | 9.5% | 13.2 |
| 4; 4 | 4.16 | 1.8% | 13.7 |
| 0; 8 | 3.98 | 0.3% | 14.2 |
| 0; 12 | 3.88 | 0.02% | 14.7 |

| Option | Verdict |
| --- | --- |
| A constant | A router with a core of its own costs microseconds, so members would get slower links for nothing |
| The measured wait | Peers choose in a load's first second, before it has grown, and then stay. Nor could the lab forecast it |
| **The host's own setting:** its wait, or a quarter of its longest | Chosen. It is 0 by default, and 12 ms in a full-size lab |
| Count routers in the sender's timers too | Not tried |

## What it gains

Full size, on 32 quiet cores without AVX-512; one run each, one after the other. Other tenants took twice as much during the first.

| | Without | With |
| --- | --- | --- |
| Routers' packets for each message, at 800,000 a second | 9.0 | 8.1 |
| Routers' cores there, at a fixed wait of 24 ms | 13.9 to 14.3 | 13.6 to 13.7 |
| Their sends, thousands a second | 475 to 494 | 493 to 513 |
| Mean delay at a million, ms | 102, 107 | 91, 95 |
| The median of each 100 ms's longest there | 299, 318 | 255, 285 |
| Three cuts at 500,000 | 365, 415, 448 | 327, 329, 419 |

An earlier pair, in which the run with it came first on a fresh machine, showed the same saving in packets and none in cores or delay. So **only the packets are certain.**

**Wrong guess:** that a sixth fewer routers would take a sixth off the delay. Most of those that a path sheds are cores', whose waits are the shortest. And a router's time goes by its sends, which did not fall.
