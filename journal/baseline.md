# The baseline

Commit **4b5ef0b** is the first seen to carry the main job at full size: 420 networks, 904 routers,
1,260 replicas, 25,000 endpoints and 200,000 flows, through a silent cut of the busiest core links.

```sh
tessa lab run peak-cut.yaml --rate 50000
```

One run, seed 1, on 32 virtual AMD EPYC cores. Compilers and fuzzers used about 8 of them meanwhile,
at a lower priority than the lab.

| Figure | Measured | Required |
| --- | --- | --- |
| Promises | all eight checks held | all |
| Messages delivered | 1,501,207 of 1,501,207; none refused, unknown or duplicated | all |
| `flows_short` | 0 | 0 |
| `endpoints_hit` | 10,098, by three links | 8,000 |
| `worst_delay_ms` | 231.6 | 1,000 |
| `moved_off_ms` | 178.6 | 1,000 |
| `excluded_ms` | 1,753 | 5,000 |
| `lookups_caused` | 0 | |
| Resent | 1,347 | |
| Delay p50 / p99 / p99.9 | 31 / 86 / 106 ms | |
| `ready_s` | 42.8: paths at 13.6, flows at 39.7 | |
| Cores | 24.3: routers 14.7, hosts 5.0, replicas 4.3, the lab 0.25 | |
| `idle_cores`, `memory_mib` | 4.7; 12,861 | |
| Beacons; signatures made; checked | 72,364; 144,592; 3,480,182 | |

Routers are the bill: each wakes about 250 times a second, at 67 µs a time, half of it in the kernel.

## The attempts before it
The built-in scenario held every promise the first time that the parts met (cff3b76). Full size did
not, and each failure was a loop in which being slow made more work. All of these runs shared the
machine, so none shows that its commit would fail on an idle one.

| Commit | What happened | What changed next |
| --- | --- | --- |
| cff3b76 | The lab got a fraction of the cores (see lab-processes.md). 31,659 changes of speaker, 5,155 false link states; never ready | No session of its own; speakers and BFD allow for their own stalls |
| 2d64373 | Paths in 33 s, but only 29% of flows after 130 s: stale servers said busy, and every busy was retried at once | A congestion window per host |
| 1fb4f9b | Ready in 73 s and sound until the cut. Then 7,468 lookups and the link states starved the largest routers; 59% delivered | No lookup while a route has a path; a slower flood in a storm; routers first |
| 169655a | Other work held 14 cores. Delay grew by 150 ms a second from time 0, and hosts then spent 40% of their time pricing paths after 620,000 false alarms; 65% delivered | Fewer false alarms on a slow machine; the lab ahead of other work |

## Against the baseline

Alternated three times at 50,000 messages/s, 45a661c had worst delays of 338, 328 and 307 ms on
17 cores, and the baseline 307, 213 and 220 ms on 25. So the figure that matters most got worse
while the second got better.

We guessed that the lab's batching wait, raised from 4 to 8 ms, was the whole cause. It is not: with
4 ms, two runs of 86d61dc (on 30 cores, with tests running on the other two) gave 301 and 297 ms on
21 cores. The rest is not explained. Deferred blame and the back-off of SCMP notices both came
later than the baseline, to stop false alarms on a full machine, and are the next things to try.

The first of those two runs also showed one flow, of 119,029 checked, on the cut link 1,257 ms after
its first loss. Its messages were on time. That is just before the signed link state arrives, so a
host seems to have tried a doubted path again. [several-failures.md](several-failures.md) has the likely cause,
and accounts for the delay.
