# Busy notices

**Problem.** A router knows [its waits](measuring-waits.md), and the senders should. The word must pass stock routers and 0.3, cost a
router little when it has least to spare, and not let one lying member throttle paths that avoid it.

Figures marked *model* are from `patches/notices-model.rs`, means of seeds 11 to 14, with `see=0,backoff=0,probe=128`. Its sender has limits, which the real one does not have yet.

## Format

| Option | Verdict |
| --- | --- |
| A new SCMP type, as first planned | The *last* router must find the port, and both 0.3 and the stock router drop a type that they do not know. A host behind one would hear nothing |
| An echo reply, or a parameter problem with a new code | Delivered, but stock tools would show a false answer or error |
| **UDP from port 0** | Kept. Tried through and to the routers of 0.3 and of scionproto 0.15.1 |

Only packets with ECT(1) draw one. That spares receipts, which are half of all packets, and hosts on 0.3, which would count each notice as a damaged packet.
The notice's own path says where it came from, so it quotes 12 bytes and not the header. Its payload has 91 bytes.

## Who wrote it

Any member on a path sees the packet, and can answer in any name. SCION's own checks stop half of that: a notice in the name of an *earlier* member has to
pass that member, which drops it. That leaves a liar who names later links.

| *Model* | Liar names a later link: refused | It also delays: refused; messages held up on paths that avoid it | Links at 2×, cut: goodput | CPUs at 2×, cut | Thin lines: unknown | Records in a host |
| --- | --- | --- | --- | --- | --- | --- |
| Believe it, unless a sealed receipt comes sooner than it allows | 47 | 538; 1,143 | 90% | 85% | 103 | 1,066 |
| By position: it holds only for paths with the same members before it (`scope=1`) | 0 | 0; 0 | 80% | 64% | 5,146 | 5,760 |
| **Signed** (`signed=1`) | 0 | 0; 0 | 90% | 85% | 103 | 1,066 |

Position needs no key and no cycle, and I expected it to win. But a host that is limited on one way to a full link moves to the next way there, and learns it all again.

| Way to sign | Router | Host | Verdict |
| --- | --- | --- | --- |
| The unused 10 bytes of the hop's MAC, handed out in segments | Free | Free | Any member can look the segment up, so they are no secret |
| A key for each host, derived by the router (as DRKey) | 0.14 µs a notice | The same | Someone must prove the host's address to the router's member: an exchange for each pair of host and member, at 28 µs an end, just when a queue forms. Or 32 more bytes in each packet, and a cache of hosts in each router |
| A signature on each notice | 11 µs a notice | 44 µs | As much as forwarding 5 to 35 packets |
| **One Ed25519 signature on each report, shared for 25 ms** | 11 µs, 40 times a second for a busy queue | 44 µs, when it chooses | Kept |
| The same with the member's P-256 key | 18 µs | 60 µs | No new key, but routers would hold the key that signs segments |

The two are combined: an unchecked notice is good for the path that it came back along, and a host checks the signature only to use it on others, within a budget. So checking cannot feed an overload.
The key derives from the forwarding key, which routers and replicas share already, and adds 35 bytes to an entry. Having it is the announcement "reports queues".

**What is left.** A liar can repeat a true report to a host that has not heard it, for as long as clocks may differ: up to 3 s. It can fill a queue in earnest, as anyone can.
And notices that a link is *down* are SCION's, and are still unsigned; they only speed up a move.

## How many

A router remembers who has been told in 8 KiB of bits, which it clears and hashes anew every 100 ms. A table with one slot a sender would let two that collide draw a notice with every packet, or
starve one for ever. Each link that packets come in by has its own allowance, which its packets earn, so forged sources use up only the forger's.

| *Model*: packets for each notice | Any | 4 | 8 | 16 |
| --- | --- | --- | --- | --- |
| Links at 2×: goodput | 90% | **90%** | 88% | 81% |
| Thin lines: unknown | 103 | **154** | 315 | 717 |
| CPUs at 2×: goodput | 85% | 85% | 85% | **87%** |

So links get 4 and the backlog 16. With every packet meeting a busy backlog, `router_load` forwards 1 to 15% fewer packets, for hashing each sender.

## Queues bounded in time

Built, measured and **not taken yet**: `patches/bounded-queues.patch`. A queue with a share of at most 1 drops ordinary packets past 50 ms, and any queue drops all but control traffic and SCMP
past 400 ms. On a line those are at most 60% and 90% of its depth, so that the choice is the router's. Resends and receipts have a class that is spared the first bound; one neighbour may take half of
what busy queues pass that way, and all together three quarters. Dropping is quicker than forwarding, so the backlog's share is scaled by the part that is kept.

The seeded trials (`--example trials -- 1 4 workloads`), medians of four seeds, with the sender that counts reports into its timers and has no limits:

| Workload | Figure | No bounds | Bounds | Bounds, and the sender marks resends and receipts |
| --- | --- | --- | --- | --- |
| `Spares` | Worst, ms; refused | 2,367; 304 | 1,887; 464 | **915; 0** |
| `OverloadCut` | Worst, ms; unknown; goodput | 4,998; 11; 67% | 4,402; 0; 55% | 4,175; 0; 65% |
| `SlowRouters` | Median, ms; unknown; goodput | 228; 2,660; 34% | 1,739; **78,304**; 21% | 1,690; **69,725**; 34% |
| `LongLine` | Worst, ms; goodput | 370; 98% | 374; 97% | 374; 97% |

The others hardly change. On links the bounds pay once the sender marks its packets, and cost one that does not, as a host on 0.3 would. On a router's backlog they are ruinous: resends rise eightfold and more.
The likely reason is that this sender slows down for delay, and the bound turns delay into loss. So the bounds belong after the senders' limits, and the links' half first.
The small labs could not judge it: on a shared machine `overload-cut` left 91 to 22,732 unknown without bounds, and 498 to 21,222 with them.
