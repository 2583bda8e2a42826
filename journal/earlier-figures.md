# Figures from before release 0.4

This is the performance page as it stood before [release 0.4 was measured](release-0.4-figures.md). Most of it is from release 0.2, or from the builds that it names.

Unless a section says otherwise, figures are from a release build on a virtual machine with 32 AMD EPYC cores and
125 GiB, on Linux, with nothing else running and an MTU of 1,500 between nodes. Such machines differ, and other tenants can
halve their speed. Many figures rest on one run, and say so.

"Full size" is 420 members in 6 domains with 25,000 endpoints; every router, replica and host is its own process.
In `tessaline.topo` (32 core members) most neighbours are peers. In `transit.topo` (78) most are parents or cores, and the
`transit-` scenarios use it. These topologies and the named scenarios [come with the lab](../docs/reference/lab.md#workloads). [lab.md](../docs/reference/lab.md) defines every figure.

**Figures are from release 0.2 unless they name another build.** Those marked "earlier" come from a development build between 0.1 and 0.2.

## The peak across a cut, on one machine

Full size, for 30 s, with the busiest core links cut silently at 10 s.

```sh
tessa lab run peak-cut.yaml --rate 500000 --underlay-mtu 1500
```

| Seeds 1 to 3, in turn | Longest delay across the cut, ms | Of the whole run | Median | Refused | Replies after over 1 s | Cores | GiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0da8b45a, after 0.3 | **460, 542, 445** | 652, 571, 573 | 57 to 61 | **5,** 0, 0 | **1, 1,** 0 | 27.1 to 27.6 | 16.8 to 16.9 |
| Release 0.3 | 541, 490, 553 | 541, 532, 553 | 55 to 57 | 0, 0, 0 | 0, 0, 0 | 27.0 to 27.2 | 16.3 to 16.4 |

No message was lost, unknown or duplicated. **The late replies break `busy_when_overloaded`;** every other promise held. **The target of 300 ms is missed;**
[the journal](keeping-leases.md) says where the time goes. **This rate leaves no slack.** On a machine whose host was busier, both builds refused messages in
each of three runs: up to 2.7 million on 0.3, and up to 756,118 [on ac9250d0](reported-waits.md#a-second-look-at-full-size).

On a slower machine, without AVX-512, 300,000 a second takes as many cores:

| Seeds 1 to 3, in turn | Longest delay of the run, ms | Refused; unknown | `failover_1s` broken | Ready, s | GiB |
| --- | --- | --- | --- | --- | --- |
| 54ba69dd | 483, **5,636,** 487 | None, but **681,214; 8,764** on seed 2 | 0, **141,358, 4** | 61 to 72 | 18.0 to 20.9 |
| Release 0.3 | 601, **4,684,** 595 | None, but **51,951; 1** on seed 2 | 0, **196,** 0 | 51 to 60 | 15.3 to 16.4 |

On seed 2 other tenants took processor time, and both builds tipped over. Each held every promise in one run of the three.

Other loads, one earlier run each. No message was lost or duplicated.

| `tessa lab run …` | Across the cut; longest, ms | Refused; unknown | Cores | Promises |
| --- | --- | --- | --- | --- |
| `peak-cut.yaml --rate 400000`, with `sizes: {1028: 0.6, 2425: 0.398, 21345: 0.002}` (ISO 20022 only) | 412; 1,545 | 570; 0 | 27.9 | Held |
| `peak-cut.yaml --rate 100000 --plain` | 322; 322 | 0; 0 | 23.8 | Held |
| `rough-peak.yaml --rate 500000`: bursts of loss on 200 links | 640; 691 (**target 500**) | 0; 0 | 27.0 | Held |

Near and past capacity, one run each. The last is of 907f4dc, and the others of a development build shortly before 69af4e1:

| `tessa lab run …` | Longest delay, ms | Refused; unknown | Promises |
| --- | --- | --- | --- |
| `peak-cut.yaml --rate 650000` | 598 | 0; 0 | Held |
| `peak-cut.yaml --rate 1000000` | 5,500 | **4.3 million; 221,** of 30 million | **`failover_1s` broken 89,954 times, `busy_when_overloaded` 246** |
| `transit-peak.yaml --rate 500000` | 5,654 | **2.1 million; 22,686,** of 15 million | **`failover_1s` broken 138,888 times, `busy_when_overloaded` 22,783** |

In the last, release 0.2 refused 7.3 million and left 3.0 million unknown. [Processor time binds](spending-the-wait.md): its hosts spend 12 µs on a message.

## Faults, floods, stampedes and rollovers

Full size at 100,000 messages a second: `tessa lab run SCENARIO --seed N`. Each figure is one run, and none was alternated with 0.2.

| Scenario, seeds | Build | Refused; unknown | Promises |
| --- | --- | --- | --- |
| `bad-day.yaml`, 1, 2 and 5 | 907f4dc | 0; 0 | **`failover_1s` broken once on seeds 1 and 5, `busy_when_overloaded` 212, 391 and 147 times.** Longest delays of 843, 760 and 852 ms |
| `transit-stampede.yaml`, 1 | 907f4dc | 0; 0 | **`busy_when_overloaded` broken 13 times.** Longest delay of 977 ms |
| `rollover.yaml`, 1 | 907f4dc | 533; 0 | **`busy_when_overloaded` broken 15 times, `enough_paths` 114** |
| `transit-rollover.yaml`, 1 | 907f4dc | 29,599; 338 | **`failover_1s` broken 2,184 times, `busy_when_overloaded` 752, `enough_paths` 8,851** |
| `flood.yaml`, 1 | bcca5cc, early in 0.3 | 0; 0 | Held |

No message was lost or duplicated. Release 0.2 held `bad-day.yaml` on seeds 1 to 3 on one machine, and broke `failover_1s` in each of three runs on another.
In three runs of `transit-rollover.yaml` it refused 10,752 to 92,669 messages, and left 9 to 19,336 unknown. Its checker did not count those as breaks.

On the slower machine, in turn with 0.3. **No run of either held every promise.**

| Refused; unknown; longest delay, ms | Build | That build | Release 0.3 |
| --- | --- | --- | --- |
| `carrier-outage.yaml --rate 300000` | ac75f7f8 | 404; 0; 2,134 | 110,828; 0; 3,636 |
| | ac75f7f8 | 0; 0; 1,306 | 1,131; 0; 1,854 |
| | ac75f7f8 | 0; 0; 1,066 | 0; 0; 1,207 |
| The same on a busier host | 54ba69dd | **1,828,479; 12,611; 5,963** | 4,031; 0; 1,831 |
| `bad-day.yaml`, seed 1 | 54ba69dd | 3,389; 0; 4,519 | 25,723; 4,242; 5,533 |
| `transit-planned-rollover.yaml` | 54ba69dd | 112,464; 2,744; 5,449 | 83,026; 21,524; 5,902 |

The planned rollover made no signature in its first 5 s. In the outage, replicas took 5.1 to 5.3 cores against 0.3's 4.1 to 4.3, and routers 11.5 against 12.1.

- **Bad day:** eleven faults in 60 s, the last of which kill all replicas for 5 s and the busiest router.
- **Flood:** two members each offer 50,000 segments a second, valid and then forged, while links are cut.
- **Stampede:** after a cut, thousands of endpoints ask at once.
- **Rollover,** with no grace: one domain keeps its members' keys, and one replaces them all. On `transit.topo` nearly all routes have new paths 16 s after the new keys.

## Start and memory

From no keys and empty disks to ready. The first run on a fresh machine is the slowest.

| | Runs | Ready, s | Idle cores | Peak memory under load, GiB | Targets |
| --- | --- | --- | --- | --- | --- |
| `tessaline.topo`, the peak | 3 | 41, 44, 42 | 2.0 to 2.8 | 15.1 | 30 s, 2 cores, 12 GiB: **all missed** |
| The same on release 0.1 | 1 | 38 | 2.5 | 15.2 | |
| `tessaline.topo`, `bad-day.yaml` | 3 | 54, 41, 37 | 2.5 to 2.7 | 13.2 to 13.4 | As above: **all missed** |
| `transit.topo` | 2, earlier | 58, 61 | 3.0, 2.9 | 19.8 in the rollover; 29.0 in the collapsed peak | 60 s, 3 cores, 20 GiB: **borderline,** and memory **missed** in overload |

A start on `tessaline.topo` [takes 900 CPU seconds](cost-of-a-start.md), 42% of them for signatures.

**Memory over a long run is not flat.** From minute 10 to minute 30 of an [audit](audit.md#since-02) of 8325fc4, on the rich topology and a busy
machine, private memory grew by 22% in replicas, to 20.8 MiB, and by 10% in gateways. The audit's limit is 15%.
[Heap profiles](memory.md) show caches that fill, and trust material that grows by 2 KB a revocation.

## Many machines

**The target of 2,000,000 messages a second within 400 ms, with every promise held, is missed.** These are runs of `peak-cut.yaml` with an MTU of 9,000,
on the 128 of 138 virtual machines of 4 cores that had lost least to other tenants. The runs of 0.1 came first.

```sh
tessa lab plan peak-cut.yaml --machines a,b,… --cores 4 --speeds … --underlay-mtu 9000 --batch-wait-ms 8 --dir plan
tessa lab run --dir plan --machine a --start-at TIME --report a.part    # on each
tessa lab report *.part
```

| Three runs each | Refused, of 60 million | Unknown | Longest delay, ms | `failover_1s` broken | Cores |
| --- | --- | --- | --- | --- | --- |
| Release 0.2, earlier | 4,739; 0; 14,529 | 0; 0; 0 | 1,223; 816; 1,138 | 0; 0; 5 | 93 to 95 |
| Release 0.1 | 73,796; 0; 0 | 14; 0; 0 | 4,527; 1,245; 1,154 | 2,939; 1; 0 | 92 to 102 |

The cut hit 9,800 to 12,000 endpoints. The worst run of 0.2 is far better than that of 0.1, but 0.2 refuses messages in more runs.

With the busiest of 123 machines partitioned off, one earlier run refused 8,574 of 44 million messages, and the longest took 1,533 ms (**target 600**).
Five lookups went unanswered, which breaks `busy_when_overloaded`.

**Past capacity 0.2 is worse than 0.1.** On 64 machines an earlier build delivered 74% and left 252,804 outcomes unknown; release 0.1 delivered 82% and left 9,642
(one run each). [The journal](scattering.md) has all runs.

## Single flows

Small topologies, one earlier run each, all five side by side: `tessa lab run small/SCENARIO`.

| Scenario | Delay, ms | Target, ms |
| --- | --- | --- |
| `heavy-flow.yaml`: 80,000 messages a second in one session, across a cut. Four runs of a build after 0.3, alone | Longest 201 to 379; release 0.3, in turn, 196 to 261 | 400 |
| `hostile-border.yaml`: three links drop messages but look healthy | Longest 522 | 600 |
| `longer-way.yaml`: the path grows 300 ms longer | Longest 310 | 500 |
| `thin-line.yaml`: payments beside messages of 8 MB | Payments' p99 38 | 50 |
| `protected.yaml`: two copies of each message, across a cut | Median 51, longest 60 | 30 more than before the cut |

Every promise held, and every message was delivered, once.

## One sender

One async endpoint sends to another across four routers with no link delay. Each message is checked
and acknowledged.

```sh
tessa lab up tiny.topo --dir lab     # SCION's topology of three networks
cargo run --release -p tessa-endpoint --example speed -- lab/networks/*111 lab/networks/*112
```

| 256 bytes, three earlier runs | Measured | Target |
| --- | --- | --- |
| One at a time: until acknowledged, median | 0.19, 0.21, 0.25 ms | 0.3 ms |
| 4,096 at once: messages a second | 669,000, 666,000, 611,000 | 1,000,000: **missed** |

The round trip needs a spare core for each node on the way; on a busy machine it took 0.37 ms. [The sending host's thread](one-sender.md) limits the rate.
From opening both hosts to the first acknowledgement, lookup and handshake included, took 25 ms in one earlier run.

## One host

`target/release/examples/host_load --members 24 --seconds 4 --threads 4 --out 600000`, or `--in`: 6,000 peers, real sizes, routers that wait 1 ms to batch, and one run each of the work that became 57ba7bfd.

| 600,000 a second, all acknowledged | Median; p99, ms | The host's cores |
| --- | --- | --- |
| Out | 4.5; 6.7 | 3.3 |
| In | 4.0; 6.3 | 2.2 |

One thread sends 264,000 a second at most.

## The gateway

Payments of 2,425 bytes through two gateways of 4 cores each, across three members with no link delay. Every payment is checked.

```sh
cargo build --release --bin tessa --example gateway_load
target/release/examples/gateway_load --rate 31000 --seconds 4
```

| Offered a second; one run each, of the work that became 57ba7bfd | Acknowledged a second | Median; p99, ms | Added to a lone payment, ms |
| --- | --- | --- | --- |
| 31,000 | All | 10; 174 | 1.8 to 3.1 |
| 31,000, with `--audit` | All | 20; 47 | 3.8 |
| 50,000 | 39,600 | | |

**The target of 50,000 with a p99 under 20 ms is missed.** Side by side on 12 cores of a busy machine, Tessa carried 20,000 to 22,000 a second, NATS JetStream with syncs 14,700,
and a pair of nginx, which stores nothing, 72,000 ([the profile](gateway-speed.md)). A log of 10 million keys opens in 1.5 s (one run, in memory).

## The tunnel

One connection between two members, over a link of 75 ms each way with no rate, on 6 cores: 834 to 874 Mbit/s in seconds 3 to 12 of one run of ba446cda (target 500).
A small write on a second connection took 76 ms in the median, and 226 at most.

## The router alone

Plain SCION in transit over loopback, against scionproto/scion 0.15.1 with `batch_size = 1024` and equal socket buffers.
Neighbours use no offload, each link carries 16 flows, and every packet that comes out is checked. An earlier build, three runs of 2 s each.

| Thousands of packets a second, per core | Tessa | Stock | Ratio, pair by pair |
| --- | --- | --- | --- |
| 172 bytes | 402, 390, 384 | 191, 188, 186 | 2.1 |
| 1,400 bytes | 364, 426, 355 | 186, 180, 188 | 1.9 to 2.4 |
| 172, 576 and 1,400 bytes mixed | 364, 408, 351 | 176, 203, 189 | 1.9 to 2.1 |
| The same in a single flow | 228, 275, 270 | 175, 188, 200 | 1.3 to 1.5 |

```sh
cargo build --release --bin tessa --example router_load
target/release/examples/router_load --seconds 2 --streams 5 --sizes 172,576,1400   # or --flows 1
```

Add `--stock`, with `TESSA_SCION_BIN` set, for the stock router. **The target of twice its rate is missed** for a single mixed flow, and
narrowly in two other runs. [The lead comes from GSO](router-roofline.md), which needs runs of equal packets.
Those figures are from before routers measured their waits, which [cost up to 13%](measuring-waits.md) of the rate of single datagrams.

**One link between two of our routers** carried 1,389,000, 1,397,000 and 1,475,000 plain packets a second with four cores a router (target 1,000,000), and
386,000 to 430,000 with one. That is 50316614, on loopback, with mixed sizes from 24 hosts that use no offload:

```sh
target/release/examples/router_load --one-link --cores 4 --streams 24 --seconds 2 --sizes 172,576,1400
```

## Lookup

A cold lookup across domains, simulated for 5,040 pairs. An earlier build, one run each:
`cargo run --release -p tessa-lab --example pairs TOPOLOGY 12`.

| | `tessaline.topo` | `transit.topo` |
| --- | --- | --- |
| KB at the host; between members | 117; 136 | 115; 177 |
| Signatures checked by the host; by replicas | 323; 383 | 444; 606 |
| Pairs whose best path is over 2 ms slower than the fastest there is | 1 | 35 |
| Pairs that lose all paths to one link, router, member or border, although a way round exists | 0 | 0 |

**The rest of this section is from release 0.1's code.** In a lab of 142 members, with compilers running beside it:

```sh
cargo run --release --example lookup_load -- --dir DIR grpc --stock SCION_BINARIES --seconds 2
```

| gRPC, the same 1,920 segments and client, every answer checked | Answers per CPU second | p99 |
| --- | --- | --- |
| Tessa, a core's three replicas together, six runs | 23,300 to 31,100 | 8 to 10 ms |
| scionproto/scion's control service, `GOMAXPROCS=1`, three runs | 310 to 340 | 510 to 600 ms |
| The same with its default threads, three runs | 167 to 179 | 110 to 220 ms |

Tessa's worst run is 68 times the stock service's best.

## Beaconing

A cold start, simulated with real signatures and one replica per member. Earlier builds, one run each.

```sh
tessa lab topology --networks 420 --domains 6 --neighbours 25 --cores 78
cargo run --release -p tessa-lab --example beaconing -- start TOPOLOGY
```

| Per member | 420 members, 32 cores | 420, 78 | 420, 200 | 4,200, 172 |
| --- | --- | --- | --- | --- |
| Signatures made | 264 | 649 | 1,735 | 166 |
| Signatures checked | 621 | 1,594 | 5,791 | 1,112 |
| KiB of beaconing | 204 | 566 | 2,127 | 152 |
| Memory, KiB | 1,548 | 2,876 | 6,137 | 7,509 |

At 420 members the signatures made come to 3,464 to 3,644 for each core, however many there are. Every member holds every chain,
so trust material grows with the network: 360 KiB a member at 420 members, and 3,252 KiB at 4,200.
[The journal](work-by-need.md) has the method.

## The store

**From release 0.1's code.** A replica with an empty store verifies and stores 55,000 to 64,500 distinct segments a second on 6 cores
of a fast machine, or 49,500 to 57,300 with its log sealed too (five runs). **On an older processor it misses the target of 50,000,**
with 30,000 to 37,000 (15 runs). On such a one, 66da2da took in 31,200 to 34,100, or 28,200 to 31,000 with the log sealed (five runs, two signatures a segment). Three quarters of the time is P-256.

```sh
cargo run --release -p tessa-lab --example beaconing -- catch-up TOPOLOGY
```

The table gives a replica's catch-up, from reading its log to ready, in a lab of 100 members
(`tessa lab topology --networks 100 --domains 3 --neighbours 25`). Kill it with `tessa lab fault` and
read `tessa_store_catch_up_seconds`. Three runs each, with other work on the machine.

| Replica | Records | Empty disk | Kept disk, every signature checked again |
| --- | --- | --- | --- |
| The fullest core | 744 | 104 to 388 ms | 63 to 139 ms |
| The median member | 129 | 26 to 111 ms | 20 to 83 ms |

## Not measured

These have no figure from release 0.2 or 0.3:

- 2,000,000 messages a second on one machine, and an MTU of 60,000.
- The highest rate that holds with `--plain`, or on `transit.topo`.
- `bad-day.yaml` or `flood.yaml` on `transit.topo`.
- One sender's rate with messages over 256 bytes, and a replica's lookups under overload.
- 1,000 machines.
