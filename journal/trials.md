# Trials that fail as the lab does

**Problem.** The seeded trials had no routers and hardly any overload. They passed on 0.3 while the lab took 2 s to share two spares,
and collapsed at twice its capacity. A new sender could not be judged on them, and a full-size lab run takes 90 s of 32 cores.

**Chosen: the same `World`, with real routers in it.** A second simulator would have doubled the links, faults and histories. Each router is the
real `Forwarder` and `Watch`; paths are signed segments, put together by the real `combine`. The old seeds replay as before.
The control plane is a stand-in: a link state reaches each host 0.3 to 0.9 s after a router's verdict, and costs it 12 ms.

```sh
cargo run --release -p tessa-endpoint --example trials -- 1 5 workloads   # about 100 s of CPU a seed
```

A figure comes from the history of messages alone, but for false timeouts and probes, which are counters. Every outcome is checked to be true.

## Against the lab, on release 0.3

| Workload | Stands for | The lab | Here, seeds 1 to 5 |
| --- | --- | --- | --- |
| `Spares` | `spares`, at its own size | 1,915 to 2,370 ms; 80 to 150 refused | Median 2,229, worst 2,387; 133 and 270 |
| `OverloadCut` | `overload-cut`, likewise | 5,100 ms; 164,000 refused; 146 to 265 unknown | 4,832; 167,000; 53 |
| `PeakCut` | `peak-cut` at 500,000/s | 508 to 619 ms; median 54 to 77 | 474 to 535; 67 |
| `Stampede` | A cut during a stampede | 3,700 ms | 3,862 |
| `TwiceCapacity` | `peak-cut` at 1M/s | 5,600 ms; median 420 to 480; a third refused | 5,494; 401; over half |
| `CarrierOutage` | `carrier-outage` | 3,562 ms; 220,341 refused | **669 to 829; none** |

The first two have no fitted constant. The next three do: the machine's costs were set by the peak's median delay, and the stampede's work by its worst.
`CarrierOutage` misses its target in the worst seed only. My guess is that the lab's collapse comes from route updates for 31 links, which are not modelled.
Nor are bundles, lookups, or the repair of a link, which stalls real hosts for longer than its cut does.

The meshes have 36 hosts with 31 peers each, against 420 with 220. Flows are as sparse, but a host's budgets go seven times as far. A number among
the words makes them larger; that has not been run.

## What went wrong on the way

- **A link with no limit lost about 1% of its packets.** Its two routers end their rounds at different times, and shared one "free at". With that
  bug 0.3 failed every row, and looked calibrated. A slow message with no failed link on its path gave it away.
- **`same_domain: 0` does not mean "another domain".** With every flow on the lines, `Spares` collapsed for good.
- **Who waits for a core decides everything.** First come, first served puts the queues into routers, and busy notices then mend
  `TwiceCapacity` completely (none unknown, 84%). The lab's queues are in its hosts ([measuring waits](measuring-waits.md)), so routers now go first and hosts share the rest
  equally. `SlowRouters` keeps the other case.
- **Capacity cannot be worked out from a calm run,** since receipts are shared under load. It is a constant, 3.4 times the peak, so goodput can pass 100% there.
- **`LongLine` counted all refusals together,** and so passed a sender that refused nearly every payment. Only payments count now.

## Baseline

The median and the worst of seeds 1 to 5. "Now" has [leases](keeping-leases.md) and [reported waits](reported-waits.md). "Prototype" is in [the next sender](next-sender.md).

| Workload | Figure, and target | 0.3 | Now | Prototype |
| --- | --- | --- | --- | --- |
| `PeakCut` | Worst ms, 300 | 474; 535 | 318; 349 | 493; 578, and 84 refused |
| `Continents` | 1,000 | 409; 437 | 322; 342 | 367; 544 |
| `Stalls` | 800 | 668; 726 | **798; 971** | 761; 903, and 60 refused |
| `CarrierOutage` | 700 | 669; 829 | 666; 795 | 605; 755, and 292 refused |
| | Off the link, 1,000 | 520; 614 | **668; 1,025** | 1,290; 1,616 |
| `Stampede` | 600 | 3,862; 4,706 | 1,381; 1,500 | 741; 1,270 |
| | Refused, 0 | 4,158; 6,589 | 253; 779 | 5,470; 6,149 |
| `TwiceCapacity` | Unknown, 0 | 17,732; 24,241 | 6,410; 7,280 | 0; 0 |
| | Goodput, 85% | 55; 49 | 92; 84 | 90; 88 |
| | Off the link, 1,000 | 899; 1,618 | 1,028; 2,172 | 193; 474 |
| | Normal again, 2,000 | 2,973; 4,468 | 2,892; 3,081 | 1,887; 2,291 |
| `SlowRouters` | Unknown, 0 | 11,221; 15,520 | 2,549; 3,006 | 0; 3 |
| | Goodput, 85% | 45; 41 | **38; 33** | 83; 80 |
| `Spares` | 400 | 2,229; 2,387 | 2,284; 2,373 | 105; 182 |
| | Refused, 0 | 133; 270 | 158; 372 | 0; 0 |
| `OverloadCut` | 1,500 | 4,832; 5,010 | 4,998; 5,115 | 1,030; 1,108 |
| | Unknown, 0 | 53; 96 | 11; 55 | 0; 0 |
| | Goodput, 90% | 68; 66 | 67; 66 | 65; 57 |
| `HostileLinks` | 1,000 | 189; 280 | 188; 289 | 191; 296 |
| `Liar` | 1,000 | 195; 244 | 381; 492 | 720; 756 |
| `LongLine` | Payments, 400 | 370; 388 | 370; 388 | Nearly all refused |
| `SpareReturns` | Apart again, 10,000 | Never | Never | 3,604; 3,699 |

Behind stock routers, with seeds 1 to 3:

| | 0.3 | Now | Prototype |
| --- | --- | --- | --- |
| `PeakCut`, ms | 507; 625 | 453; 689 | 706; 804 |
| `Stampede`, ms | 5,192; 5,236 | 1,958; 3,502 | 1,261; 1,514 |
| `TwiceCapacity`, unknown | 16,199; 22,352 | 983; 5,469 | 0; 0 |
| `SlowRouters`, unknown | 12,391; 14,356 | 12,116; 14,480 | 154,491; 156,918 |
| `OverloadCut`, unknown | 7; 50 | 1; 282 | 191,922; 200,679 |
