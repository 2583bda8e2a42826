# Every run of release 0.4

These are the runs behind [performance.md](../docs/performance.md): e7304d31 (0.4) and 63e5cc97 (0.3). None is left out.

## Full size

`tessa lab run SCENARIO --rate N --seed N`, in the order played. A dash in those columns is the scenario's own value.
"Around events" is the highest `worst_delay_ms`, which counts a refused message as lasting to the end of the run. Steal is summed over all cores.
Each machine first had 32 GiB of its memory touched, so that the first run did not pay alone for fresh pages.

The first machine had 32 virtual cores (AMD EPYC, family 25, no AVX-512), and ran nothing else.

| Scenario | Thousands a second | Seed | Release | Around events; longest; median, ms | Moved off, ms | Batching wait, ms | Refused; unknown; lost; doubled | Broken | Cores; idle | GiB | Ready, s | Steal/wall, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| peak-cut | 500 | 1 | 0.3 | 570; 1,513; 64 | 1,249 | - | 12; 0; 0; 0 | failover_1s 1 | 27.8; 3.6 | 16.4 | 54 | 3/90 |
| peak-cut | 500 | 1 | 0.4 | 475; 838; 64 | 455 | 18 | 0; 0; 0; 0 | busy_when_overloaded 1 | 27.7; 4.6 | 18.0 | 51 | 3/87 |
| peak-cut | 500 | 2 | 0.3 | 21,670; 3,956; 79 | 724 | - | 102,306; 0; 0; 0 | failover_1s 16,747, busy_when_overloaded 8 | 28.7; 4.0 | 17.4 | 51 | 2/87 |
| peak-cut | 500 | 2 | 0.4 | 435; 780; 64 | 238 | 18 | 0; 0; 0; 0 | None | 27.8; 3.8 | 18.0 | 50 | 2/86 |
| peak-cut | 500 | 3 | 0.3 | 576; 823; 60 | 569 | - | 0; 0; 0; 0 | busy_when_overloaded 1 | 27.3; 3.2 | 16.3 | 48 | 0/84 |
| peak-cut | 500 | 3 | 0.4 | 416; 745; 58 | 267 | 16 | 0; 0; 0; 0 | None | 27.2; 4.0 | 17.9 | 48 | 1/84 |
| peak-cut | 1000 | 1 | 0.3 | 25,742; 5,654; 475 | 2,813 | - | 12,062,347; 12,240; 0; 0 | failover_1s 174,057, busy_when_overloaded 11,588 | 31.8; 3.7 | 22.3 | 47 | 1/87 |
| peak-cut | 1000 | 1 | 0.4 | 23,863; 4,779; 176 | 956 | 32 | 4,383,979; 28; 0; 0 | failover_1s 89,753, busy_when_overloaded 302 | 31.1; 3.1 | 22.8 | 54 | 1/92 |
| peak-cut | 1000 | 2 | 0.4 | 25,229; 4,505; 270 | 2,886 | 35 | 7,463,169; 1; 0; 0 | failover_1s 144,237, busy_when_overloaded 209 | 31.7; 3.5 | 22.9 | 46 | 2/86 |
| peak-cut | 1000 | 3 | 0.4 | 22,994; 5,131; 148 | 515 | 32 | 2,324,426; 485; 0; 0 | failover_1s 85,064, busy_when_overloaded 528 | 30.9; 4.4 | 22.4 | 53 | 0/91 |
| bad-day | - | 1 | 0.3 | 660; 1,094; 53 | 481 | - | 0; 0; 0; 0 | busy_when_overloaded 2 | 25.2; 4.7 | 13.4 | 40 | 1/105 |
| bad-day | - | 1 | 0.4 | 720; 720; 50 | 391 | 11 | 0; 0; 0; 0 | busy_when_overloaded 2 | 25.3; 3.4 | 16.4 | 40 | 0/104 |
| carrier-outage | 500 | - | 0.3 | 29,762; 3,813; 83 | 1,847 | - | 370,158; 0; 0; 0 | failover_1s 432,560, busy_when_overloaded 24 | 28.5; 3.4 | 18.9 | 47 | 1/91 |

- At 500,000 a second, 0.4's longest delay is always in the first 2 s, where 0.3 took only 459, 671 and 421 ms. After the cut's first seconds it stays under 360 ms, also at the repair, where 0.3 took 823 to 1,513.
- There hosts take 9.7 to 10.1 cores against 0.3's 10.9 to 11.7, routers 13.8 against 13.2 to 13.5, and replicas 3.3 to 3.6 against 2.9 to 3.1. The sum has not moved.
- At 1,000,000, seeds 1 and 3 settled under 610 ms before the cut, tipped after it, and did not recover. Seed 2 was tipped from the start. So seeds 4 and 5, and 1,500,000, were not played.

A second machine of the same model played the rest, so the two runs of `carrier-outage` are no true pair. Time ran out before `global-peak` and the third seed of `bad-day`.

| Scenario | Thousands a second | Seed | Release | Around events; longest; median, ms | Moved off, ms | Batching wait, ms | Refused; unknown; lost; doubled | Broken | Cores; idle | GiB | Ready, s | Steal/wall, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| carrier-outage | 500 | - | 0.4 | 13,442; 2,308; 71 | 655 | 19 | 31,438; 0; 0; 0 | failover_1s 41,785, busy_when_overloaded 1 | 28.1; 4.1 | 19.4 | 53 | 27/98 |
| hub-peak | 500 | - | 0.4 | 334; 693; 53 | 215 | 14 | 0; 0; 0; 0 | None | 26.6; 4.2 | 17.4 | 43 | 4/79 |
| transit-peak | 500 | - | 0.4 | 30,140; 6,086; 166 | 726 | 32 | 3,361,113; 14,621; 0; 0 | failover_1s 8,838, busy_when_overloaded 17,095 | 30.3; 4.8 | 27.0 | 64 | 4/110 |
| stampede | - | - | 0.4 | 411; 545; 39 | 209 | 10 | 0; 0; 0; 0 | None | 24.1; 3.2 | 16.7 | 44 | 1/74 |
| transit-rollover | - | - | 0.4 | 34,950; 4,670; 111 | 391 | 31 | 62,683; 3; 0; 0 | failover_1s 25,619, busy_when_overloaded 304, enough_paths 11,214 | 28.8; 5.1 | 24.1 | 60 | 1/119 |
| transit-planned-rollover | - | - | 0.4 | 548; 881; 109 | 130 | 12 | 0; 0; 0; 0 | None | 26.1; 4.9 | 22.6 | 65 | 1/112 |
| bad-day | - | 2 | 0.4 | 1,020; 1,020; 49 | 391 | 11 | 0; 0; 0; 0 | failover_1s 1 | 25.3; 4.0 | 16.5 | 41 | 1/106 |

- `carrier-outage` took 764 ms when the member died, 2,175 when it returned, and 2,308 after the nine cuts.
- `transit-peak` tipped 2 s after the cut, with replicas at 6.7 cores over the run, and did not recover.
- `transit-rollover` tipped at its second rollover, where `recovered_ms` read 34,950, as long as the run still lasted. The planned one signed nothing in its first 5 s.
- Both bad days of 0.4 were slowest after the busiest router died while all replicas were down.

## Small workloads

From here on the machine had 32 virtual cores (AMD EPYC, family 26, with AVX-512). Four workloads ran at once, on eight cores each.
The three rounds of two minutes lost 52, 192 and 61 s to steal. For `thin-line` the delays are the payments'.

| Workload | Release | Longest; p99; median, ms | Moved off, ms | Delivered | Refused; unknown; lost; doubled | Broken | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| continents | 0.3 | 414; 172; 59 | 76 | 72,118 | 0; 0; 0; 0 | None | 2.0 |
| continents | 0.4 | 421; 172; 59 | 76 | 72,118 | 0; 0; 0; 0 | None | 1.7 |
| continents | 0.3 | 445; 176; 64 | 114 | 72,118 | 0; 0; 0; 0 | None | 2.0 |
| continents | 0.4 | 419; 172; 59 | 78 | 72,118 | 0; 0; 0; 0 | None | 1.7 |
| continents | 0.3 | 399; 172; 60 | 108 | 72,118 | 0; 0; 0; 0 | None | 1.8 |
| continents | 0.4 | 415; 174; 59 | 76 | 72,118 | 0; 0; 0; 0 | None | 1.8 |
| heavy-flow | 0.3 | 193; 116; 47 | 41 | 1,120,193 | 0; 0; 0; 0 | None | 1.7 |
| heavy-flow | 0.4 | 160; 139; 48 | 51 | 1,120,193 | 0; 0; 0; 0 | None | 1.8 |
| heavy-flow | 0.3 | 172; 112; 48 | 46 | 1,120,193 | 0; 0; 0; 0 | None | 1.8 |
| heavy-flow | 0.4 | 154; 133; 48 | 41 | 1,120,193 | 0; 0; 0; 0 | None | 1.7 |
| heavy-flow | 0.3 | 302; 150; 47 | 54 | 1,120,193 | 0; 0; 0; 0 | None | 1.7 |
| heavy-flow | 0.4 | 155; 133; 47 | 46 | 1,120,193 | 0; 0; 0; 0 | None | 1.5 |
| hostile-border | 0.3 | 395; 100; 37 | 316 | 80,364 | 0; 0; 0; 0 | None | 3.8 |
| hostile-border | 0.4 | 383; 94; 37 | 661 | 80,364 | 0; 0; 0; 0 | None | 3.5 |
| hostile-border | 0.3 | 539; 96; 36 | 681 | 80,364 | 0; 0; 0; 0 | None | 3.9 |
| hostile-border | 0.4 | 383; 93; 36 | 641 | 80,364 | 0; 0; 0; 0 | None | 3.0 |
| hostile-border | 0.3 | 416; 94; 36 | 661 | 80,364 | 0; 0; 0; 0 | None | 3.6 |
| hostile-border | 0.4 | 384; 92; 37 | 370 | 80,364 | 0; 0; 0; 0 | None | 2.8 |
| longer-way | 0.3 | 335; 307; 6 | - | 35,860 | 0; 0; 0; 0 | None | 0.7 |
| longer-way | 0.4 | 309; 307; 6 | - | 35,860 | 0; 0; 0; 0 | None | 0.7 |
| longer-way | 0.3 | 315; 307; 6 | - | 35,860 | 0; 0; 0; 0 | None | 0.8 |
| longer-way | 0.4 | 309; 307; 6 | - | 35,860 | 0; 0; 0; 0 | None | 0.7 |
| longer-way | 0.3 | 308; 307; 6 | - | 35,860 | 0; 0; 0; 0 | None | 0.7 |
| longer-way | 0.4 | 325; 307; 5 | - | 35,860 | 0; 0; 0; 0 | None | 0.6 |
| overload-cut | 0.3 | 5,119; 2,081; 15 | 91 | 330,251 | 163,623; 214; 0; 0 | failover_1s 409 | 1.8 |
| overload-cut | 0.4 | 1,488; 795; 15 | 43 | 351,237 | 142,746; 0; 0; 0 | failover_1s 394 | 1.4 |
| overload-cut | 0.3 | 5,114; 2,163; 18 | 112 | 330,286 | 163,471; 340; 0; 0 | failover_1s 409 | 1.9 |
| overload-cut | 0.4 | 1,227; 762; 16 | 45 | 355,623 | 138,360; 0; 0; 0 | failover_1s 403 | 1.3 |
| overload-cut | 0.3 | 4,790; 1,982; 15 | 58 | 328,603 | 165,300; 121; 0; 0 | failover_1s 409 | 1.7 |
| overload-cut | 0.4 | 1,721; 877; 16 | 47 | 355,091 | 138,892; 0; 0; 0 | failover_1s 407 | 1.3 |
| protected | 0.3 | 64; 59; 51 | 44 | 13,933 | 0; 0; 0; 0 | None | 1.3 |
| protected | 0.4 | 67; 60; 52 | 51 | 13,933 | 0; 0; 0; 0 | None | 1.3 |
| protected | 0.3 | 65; 59; 51 | 45 | 13,933 | 0; 0; 0; 0 | None | 1.3 |
| protected | 0.4 | 68; 60; 52 | 48 | 13,933 | 0; 0; 0; 0 | None | 1.3 |
| protected | 0.3 | 80; 60; 52 | 47 | 13,933 | 0; 0; 0; 0 | None | 1.1 |
| protected | 0.4 | 112; 71; 58 | 46 | 13,933 | 0; 0; 0; 0 | None | 1.1 |
| spares | 0.3 | 2,082; 373; 28 | 46 | 119,697 | 117; 0; 0; 0 | failover_1s 112 | 1.5 |
| spares | 0.4 | 357; 87; 28 | 40 | 119,814 | 0; 0; 0; 0 | None | 1.2 |
| spares | 0.3 | 1,811; 500; 29 | 48 | 119,702 | 112; 0; 0; 0 | failover_1s 129 | 1.6 |
| spares | 0.4 | 364; 87; 27 | 39 | 119,814 | 0; 0; 0; 0 | None | 1.1 |
| spares | 0.3 | 1,942; 512; 27 | 46 | 119,636 | 178; 0; 0; 0 | failover_1s 169 | 1.4 |
| spares | 0.4 | 377; 86; 28 | 43 | 119,814 | 0; 0; 0; 0 | None | 1.1 |
| thin-line | 0.3 | 49; 40; 6 | - | 5,875 | 0; 0; 0; 0 | None | 0.7 |
| thin-line | 0.4 | 40; 38; 6 | - | 5,875 | 0; 0; 0; 0 | None | 0.6 |
| thin-line | 0.3 | 54; 44; 6 | - | 5,875 | 0; 0; 0; 0 | None | 0.6 |
| thin-line | 0.4 | 43; 38; 6 | - | 5,875 | 0; 0; 0; 0 | None | 0.6 |
| thin-line | 0.3 | 61; 46; 6 | - | 5,875 | 0; 0; 0; 0 | None | 0.7 |
| thin-line | 0.4 | 44; 39; 6 | - | 5,875 | 0; 0; 0; 0 | None | 0.6 |

## Gateways, hosts, routers and the tunnel

"Others" is how many cores were busy just before a run. Each nginx and the NATS server had four cores. NATS 2.9 cannot sync each message, so its
figure is not that of [the earlier comparison](gateway-speed.md#beside-others). The tunnel ran on `small/pair.topo` with 75 ms each way: one connection's checked bytes
in seconds 3 to 12, beside a small write every 50 ms on another. One signed run at 8,000 a second had a payment of 1,062 ms, which was not traced.

```text
round 1, others 4.28: gateway_load --rate 31000 --seconds 4
    added to the median: 2.992 ms
    under load: p50 10.476 ms, p99 51.258 ms, longest 70.0 ms
    cores: 2.51 sending, 1.97 receiving; 0 failed
    30888 payments/s acknowledged
    steal 5 s
round 1, others 3.48: gateway_load --rate 31000 --seconds 4 --signed
    added to the median: 3.925 ms
    under load: p50 1723.395 ms, p99 2755.184 ms, longest 2838.0 ms
    cores: 3.23 sending, 2.69 receiving; 0 failed
    18513 payments/s acknowledged
    steal 0 s
round 1, others 1.4: gateway_load --rate 31000 --seconds 4 --tls
    added to the median: 2.892 ms
    under load: p50 1076.140 ms, p99 1742.986 ms, longest 1800.5 ms
    cores: 3.31 sending, 1.84 receiving; 0 failed
    26898 payments/s acknowledged
    steal 0 s
round 1, others 2.16: gateway_load --rate 50000 --seconds 4
    added to the median: 3.793 ms
    under load: p50 810.171 ms, p99 1463.461 ms, longest 1521.2 ms
    cores: 3.23 sending, 2.48 receiving; 0 failed
    36273 payments/s acknowledged
    steal 12 s
round 1, others 1.84: gateway_load --rate 50000 --seconds 4 --signed
    added to the median: 3.693 ms
    under load: p50 4718.797 ms, p99 7806.193 ms, longest 7888.2 ms
    cores: 3.28 sending, 2.86 receiving; 0 failed
    16913 payments/s acknowledged
    steal 1 s
round 1, others 2.84: gateway_load --rate 50000 --seconds 4 --tls
    added to the median: 3.207 ms
    under load: p50 2911.715 ms, p99 3708.342 ms, longest 3799.3 ms
    cores: 3.33 sending, 1.90 receiving; 0 failed
    25907 payments/s acknowledged
    steal 5 s
round 1, others 2.44: NATS and nginx
    JetStream 2.9.10, no sync, 256 callers, 32 streams: 67850/s p50 3.553598ms p99 8.896151ms, 35 us CPU each
    nginx pair, 1 callers: 4583.81/s p50 211.00us p99 304.00us, 126 us CPU each
    nginx pair, 256 callers: 143683.09/s p50 1.46ms p99 2.59ms, 50 us CPU each
    steal 0 s
round 1, others 2.96: host_load --members 24 --seconds 4 --threads 4 --out 600000
    out: p50 4.117 ms, p99 6.950 ms, longest 15.4 ms
    cores: 2.75 in the host's 4 threads, 2.28 in its application; 0 timeouts
    599219 messages/s acknowledged
    steal 4 s
round 1, others 2.28: host_load --members 24 --seconds 4 --threads 4 --in 600000
    in: p50 4.102 ms, p99 7.472 ms, longest 26.4 ms
    cores: 2.05 in the host's 4 threads, 1.22 in its application; 0 timeouts
    598485 messages/s acknowledged
    steal 7 s
round 1, others 1.76: router_load --one-link --cores 4 --streams 24 --seconds 2 --sizes 172,576,1400
    1493039 packets/s on 3.58 cores: 417387 packets/s per core (0 stalls)
    steal 5 s
round 1, others 0.88: router_load --seconds 2 --streams 5 --sizes 172,576,1400
    367640 packets/s on 0.99 cores: 371395 packets/s per core (0 stalls)
    steal 0 s
round 1, others 1.2: router_load --stock --seconds 2 --streams 5 --sizes 172,576,1400
    143291 packets/s on 0.99 cores: 144766 packets/s per core (0 stalls)
    steal 0 s
round 1, others 0.64: speed lab/networks/1-ff00_0_111 lab/networks/1-ff00_0_112
    open, look up, shake hands and send: 25.2ms
    256 bytes,    1 at once:    2698.3/s; acknowledged in 289.30µs (p99 1.52ms, max 3.25ms)
    256 bytes,   64 at once:   81977.3/s; acknowledged in 736.88µs (p99 1.74ms, max 3.37ms)
    256 bytes, 4096 at once:  625298.3/s; acknowledged in 6.09ms (p99 15.35ms, max 23.87ms)
    2425 bytes, 4096 at once:  302100.3/s; acknowledged in 12.47ms (p99 28.75ms, max 64.76ms)
    16777216 bytes,    1 at once:       6.3/s; acknowledged in 88.41ms (p99 464.92ms, max 544.89ms)
    steal 1 s
round 1, others 6.08: the tunnel, 0.3
    85 Mbit/s, wrong 0; small write median 76, longest 228 ms
    steal 0 s
round 1, others 0: the tunnel, 0.4
    854 Mbit/s, wrong 0; small write median 76, longest 229 ms
    steal 0 s
round 1, others 0.04: gateway_load --rate 8000 --seconds 4
    added to the median: 2.668 ms
    under load: p50 5.069 ms, p99 8.497 ms, longest 12.7 ms
    cores: 1.34 sending, 1.21 receiving; 0 failed
    8019 payments/s acknowledged
    steal 1 s
round 1, others 0.12: gateway_load --rate 8000 --seconds 4 --signed
    added to the median: 3.483 ms
    under load: p50 6.307 ms, p99 10.111 ms, longest 15.8 ms
    cores: 1.84 sending, 1.91 receiving; 0 failed
    8092 payments/s acknowledged
    steal 0 s
round 2, others 0.08: gateway_load --rate 31000 --seconds 4
    added to the median: 3.704 ms
    under load: p50 9.667 ms, p99 24.663 ms, longest 35.6 ms
    cores: 2.49 sending, 2.00 receiving; 0 failed
    30894 payments/s acknowledged
    steal 1 s
round 2, others 1.4: gateway_load --rate 31000 --seconds 4 --signed
    added to the median: 3.768 ms
    under load: p50 2168.168 ms, p99 3778.902 ms, longest 3891.1 ms
    cores: 3.23 sending, 2.74 receiving; 0 failed
    15991 payments/s acknowledged
    steal 2 s
round 2, others 4.76: gateway_load --rate 31000 --seconds 4 --tls
    added to the median: 2.796 ms
    under load: p50 1966.470 ms, p99 2372.342 ms, longest 2450.8 ms
    cores: 3.25 sending, 1.40 receiving; 0 failed
    22217 payments/s acknowledged
    steal 1 s
round 2, others 5.6: gateway_load --rate 50000 --seconds 4
    added to the median: 2.915 ms
    under load: p50 587.581 ms, p99 1440.104 ms, longest 1468.7 ms
    cores: 3.15 sending, 2.37 receiving; 0 failed
    36947 payments/s acknowledged
    steal 3 s
round 2, others 1.76: gateway_load --rate 50000 --seconds 4 --signed
    added to the median: 4.928 ms
    under load: p50 6791.619 ms, p99 11197.219 ms, longest 11298.3 ms
    cores: 3.00 sending, 2.51 receiving; 0 failed
    13080 payments/s acknowledged
    steal 38 s
round 2, others 6.92: gateway_load --rate 50000 --seconds 4 --tls
    added to the median: 3.380 ms
    under load: p50 2464.412 ms, p99 2951.273 ms, longest 2999.9 ms
    cores: 3.27 sending, 1.77 receiving; 0 failed
    28756 payments/s acknowledged
    steal 0 s
round 2, others 0.04: NATS and nginx
    JetStream 2.9.10, no sync, 256 callers, 32 streams: 72437/s p50 3.383118ms p99 7.864113ms, 32 us CPU each
    nginx pair, 1 callers: 3473.90/s p50 275.00us p99 522.00us, 159 us CPU each
    nginx pair, 256 callers: 121847.55/s p50 1.78ms p99 3.10ms, 61 us CPU each
    steal 0 s
round 2, others 0: host_load --members 24 --seconds 4 --threads 4 --out 600000
    out: p50 4.267 ms, p99 24.470 ms, longest 42.8 ms
    cores: 3.02 in the host's 4 threads, 2.52 in its application; 0 timeouts
    599259 messages/s acknowledged
    steal 8 s
round 2, others 0.04: host_load --members 24 --seconds 4 --threads 4 --in 600000
    in: p50 3.825 ms, p99 6.105 ms, longest 11.7 ms
    cores: 1.87 in the host's 4 threads, 0.99 in its application; 0 timeouts
    599288 messages/s acknowledged
    steal 1 s
round 2, others 1: router_load --one-link --cores 4 --streams 24 --seconds 2 --sizes 172,576,1400
    2011933 packets/s on 3.93 cores: 511694 packets/s per core (0 stalls)
    steal 0 s
round 2, others 0.08: router_load --seconds 2 --streams 5 --sizes 172,576,1400
    316835 packets/s on 0.99 cores: 320079 packets/s per core (0 stalls)
    steal 0 s
round 2, others 0.12: router_load --stock --seconds 2 --streams 5 --sizes 172,576,1400
    200723 packets/s on 1.00 cores: 200744 packets/s per core (0 stalls)
    steal 0 s
round 2, others 0.84: speed lab/networks/1-ff00_0_111 lab/networks/1-ff00_0_112
    open, look up, shake hands and send: 26.0ms
    256 bytes,    1 at once:    3778.6/s; acknowledged in 184.94µs (p99 1.16ms, max 3.31ms)
    256 bytes,   64 at once:   94844.3/s; acknowledged in 658.02µs (p99 1.02ms, max 2.74ms)
    256 bytes, 4096 at once:  653334.5/s; acknowledged in 6.15ms (p99 14.94ms, max 24.79ms)
    2425 bytes, 4096 at once:  271969.9/s; acknowledged in 14.86ms (p99 28.24ms, max 36.97ms)
    16777216 bytes,    1 at once:      22.0/s; acknowledged in 38.80ms (p99 77.24ms, max 120.58ms)
    steal 0 s
round 2, others 0: the tunnel, 0.3
    85 Mbit/s, wrong 0; small write median 76, longest 229 ms
    steal 0 s
round 2, others 0: the tunnel, 0.4
    844 Mbit/s, wrong 0; small write median 77, longest 230 ms
    steal 3 s
round 2, others 0: gateway_load --rate 8000 --seconds 4
    added to the median: 3.365 ms
    under load: p50 5.087 ms, p99 8.006 ms, longest 13.1 ms
    cores: 1.31 sending, 1.22 receiving; 0 failed
    8025 payments/s acknowledged
    steal 1 s
round 2, others 0.2: gateway_load --rate 8000 --seconds 4 --signed
    added to the median: 4.111 ms
    under load: p50 8.087 ms, p99 44.529 ms, longest 80.0 ms
    cores: 1.98 sending, 1.90 receiving; 0 failed
    7973 payments/s acknowledged
    steal 2 s
round 3, others 0.04: gateway_load --rate 31000 --seconds 4
    added to the median: 3.907 ms
    under load: p50 10.893 ms, p99 58.768 ms, longest 75.2 ms
    cores: 2.66 sending, 2.05 receiving; 0 failed
    30794 payments/s acknowledged
    steal 1 s
round 3, others 0: gateway_load --rate 31000 --seconds 4 --signed
    added to the median: 3.424 ms
    under load: p50 1932.334 ms, p99 3342.958 ms, longest 3430.7 ms
    cores: 3.32 sending, 2.78 receiving; 0 failed
    16850 payments/s acknowledged
    steal 0 s
round 3, others 0: gateway_load --rate 31000 --seconds 4 --tls
    added to the median: 3.570 ms
    under load: p50 1995.462 ms, p99 2405.676 ms, longest 2450.4 ms
    cores: 3.25 sending, 1.54 receiving; 0 failed
    21940 payments/s acknowledged
    steal 1 s
round 3, others 0.04: gateway_load --rate 50000 --seconds 4
    added to the median: 3.242 ms
    under load: p50 824.952 ms, p99 1421.504 ms, longest 1475.9 ms
    cores: 3.24 sending, 2.43 receiving; 0 failed
    37181 payments/s acknowledged
    steal 3 s
round 3, others 0.04: gateway_load --rate 50000 --seconds 4 --signed
    added to the median: 4.465 ms
    under load: p50 4523.310 ms, p99 7899.195 ms, longest 7968.2 ms
    cores: 3.26 sending, 2.82 receiving; 0 failed
    16800 payments/s acknowledged
    steal 2 s
round 3, others 0: gateway_load --rate 50000 --seconds 4 --tls
    added to the median: 3.379 ms
    under load: p50 2438.175 ms, p99 2754.549 ms, longest 2820.2 ms
    cores: 3.34 sending, 1.95 receiving; 0 failed
    29583 payments/s acknowledged
    steal 0 s
round 3, others 0: NATS and nginx
    JetStream 2.9.10, no sync, 256 callers, 32 streams: 78239/s p50 3.122099ms p99 7.183814ms, 30 us CPU each
    nginx pair, 1 callers: 3523.57/s p50 266.00us p99 750.00us, 155 us CPU each
    nginx pair, 256 callers: 138264.67/s p50 1.52ms p99 4.86ms, 52 us CPU each
    steal 0 s
round 3, others 0: host_load --members 24 --seconds 4 --threads 4 --out 600000
    out: p50 4.239 ms, p99 12.040 ms, longest 46.6 ms
    cores: 2.86 in the host's 4 threads, 2.44 in its application; 0 timeouts
    599218 messages/s acknowledged
    steal 7 s
round 3, others 0.12: host_load --members 24 --seconds 4 --threads 4 --in 600000
    in: p50 4.505 ms, p99 12.714 ms, longest 131.7 ms
    cores: 2.06 in the host's 4 threads, 1.13 in its application; 0 timeouts
    599134 messages/s acknowledged
    steal 12 s
round 3, others 0: router_load --one-link --cores 4 --streams 24 --seconds 2 --sizes 172,576,1400
    1317123 packets/s on 3.40 cores: 386875 packets/s per core (0 stalls)
    steal 7 s
round 3, others 0.04: router_load --seconds 2 --streams 5 --sizes 172,576,1400
    392271 packets/s on 1.00 cores: 390372 packets/s per core (0 stalls)
    steal 0 s
round 3, others 0: router_load --stock --seconds 2 --streams 5 --sizes 172,576,1400
    168634 packets/s on 1.00 cores: 168652 packets/s per core (0 stalls)
    steal 0 s
round 3, others 0.08: speed lab/networks/1-ff00_0_111 lab/networks/1-ff00_0_112
    open, look up, shake hands and send: 27.2ms
    256 bytes,    1 at once:    5110.1/s; acknowledged in 170.31µs (p99 701.83µs, max 2.42ms)
    256 bytes,   64 at once:   91156.1/s; acknowledged in 667.70µs (p99 1.39ms, max 2.98ms)
    256 bytes, 4096 at once:  830833.0/s; acknowledged in 4.60ms (p99 10.30ms, max 25.54ms)
    2425 bytes, 4096 at once:  309130.6/s; acknowledged in 12.94ms (p99 26.15ms, max 30.08ms)
    16777216 bytes,    1 at once:      21.9/s; acknowledged in 38.25ms (p99 79.81ms, max 88.30ms)
    steal 0 s
round 3, others 0: the tunnel, 0.3
    85 Mbit/s, wrong 0; small write median 76, longest 229 ms
    steal 0 s
round 3, others 0: the tunnel, 0.4
    864 Mbit/s, wrong 0; small write median 76, longest 228 ms
    steal 0 s
round 3, others 0.08: gateway_load --rate 8000 --seconds 4
    added to the median: 3.028 ms
    under load: p50 4.285 ms, p99 6.195 ms, longest 8.2 ms
    cores: 1.20 sending, 1.13 receiving; 0 failed
    8005 payments/s acknowledged
    steal 0 s
round 3, others 0: gateway_load --rate 8000 --seconds 4 --signed
    added to the median: 4.222 ms
    under load: p50 8.084 ms, p99 81.581 ms, longest 1061.5 ms
    cores: 1.99 sending, 1.89 receiving; 0 failed
    7366 payments/s acknowledged
    steal 2 s
```
