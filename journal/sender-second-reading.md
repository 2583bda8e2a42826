# The sender's second reading

**The problem.** Two system tests failed now and then, some messages were resent only after 2.4 s, and the sender was meant to be a fifth shorter than 0.4's 9,718 lines.

**The result.** Five rules were wrong, and are mended. Three others are gone. The sender has about 12,900 lines, so **that target is missed.**
The machine had a load of 150 to 500, so the fleet had 6 to 20 fresh seeds for each variant, and not hundreds. Cells give the median and the worst.

## A flow that went back to a liar

`test_claiming_a_queue_holds_no_flow` failed in 13 runs of 24. In seven, payments crossed the carrier: [CO-3](bugs/co-3-carrier-claimed-a-queue.md) has the rule.
The other six, all at one moment, had a reply with no `networks`. Gateways beside them said that their disk did not answer, and a payment that is refused for that takes no path. That test's logs are now in memory.

## A full line that was blamed

The real test is too rare a witness: it failed none of 18. So two simulated lines were offered 64 rates, for 20 s each. A trace showed two gaps in the excuse for a loss at a reported queue.

| A loss on a line is excused | Rates at which a link was convicted | Payments carried a second |
| --- | --- | --- |
| For 200 ms after a report of overload | 21 | 76.2 |
| Also after a report that says it drains. One burst fills a queue of 50 ms before the next report | 12 | 77.4 |
| Also while the line has a limit, which grows until it overflows | 13 | 76.7 |
| **Both,** with CO-3's rule | **0** | 76.7 |

That also shortened failover onto thin spares, on eight seeds: `Spares` from 511 and 888 ms to 335 and 405, `LongLine` from 409 and 610 to 172 and 383, and `OverloadCut` from 1,422 and 1,986 to 1,239 and 1,306.
A router's limit excuses nothing more than it did.

**Wrong turn:** barring a last resort for all but detours. Real lines then carried 1,434 of 1,500 payments for 1,470, in eight runs each. A peer with a limit now has no last resort.

## Messages that waited 2.4 s

Two allowances could each explain that, and both ignored what the sender knew.

| Rule | Measured on | Without; with |
| --- | --- | --- |
| A guessed queue adds 600 ms at most, if some path avoids it | `SlowLine`, eight seeds: runs with no crossing message over 1 s | 3; 8. Its own flows had 70 and 124 unknown, in the mean |
| No host's wait counts once a later packet is acked on any path | A receiver that keeps stalling for 500 ms, and a cut: the wait for a resend | 901; 595 ms |
| No lasting lag counts on a link that is reported down | The same, with no later message | 1,067; 907 ms |

| `HalfIdle`, 20 seeds | Bystanders' longest, ms | Runs that spared them | More bytes, % |
| --- | --- | --- | --- |
| None of the three | 670; 1,248 | 16 | 38 |
| A notice ends the receiver's reported wait too | 789; 1,765 | 14 | 41 |
| The same, unless acks show a queue there | 706; 1,279 | 16 | 39 |
| **A notice ends only the lasting lag** | 687; 1,289 | 15 | 38 |

Stalls bring false notices, so the reported wait stays.

## On real processes

All ran on four cores of a machine at a load of 120 to 400. The liar's test passed 18 runs of 18, and its twin with stalls 8 of 9: the ninth never began, since the flow did not settle on the relayed carrier.
The full line's passed 20 of 20. Those three ran on a draft, and once each on a later one.

Six small workloads held, one run each. **`heavy-flow` needs quiet runs.** It broke promise 4 in 5 runs of 5, and the old sender in 2 of 4. Three pairs in turn refused 52, 354 and 204 thousand, against 29, 63 and 269.
In simulation its figures are the same as before, on ten seeds. No `slow/` workload was run.

## What was not mended

- **`OneStall` holds on its pinned seed, but on only about half of ten fresh ones.** Bystanders took 997 and 3,185 ms before these changes, with up to 2,347 refused, and 1,048 and 2,037 after, with up to 3,093.
  `ShortStalls` has 721 and 1,459 ms, for 794 and 1,592. `StarvedRouter`'s crossing flows have 385 and 1,032 ms with up to 9 refused, for 385 and 796 with none.
- **`HalfIdle` and `ShortStalls`.** [The smallest probes](moves-in-vain.md) still mend them, and still cost promise 4 a step. Small probes of all paths at stage 1 would keep the bound, but multiply packets at every cut. That was not built.
- **SM-2.** `SlowLine`'s own flows get 38% through, and 27% at worst. Setting no limit while the queue drains gave 42%, and left links late: 893 ms in the mean, for 533.
  Setting one only when a packet that left under the last has come back gave 47%, with the same worst run. On eight seeds that scatter so widely, neither is proof.
- **SM-3** was not worked on. A limit that a stalling router's reports set starts from the flow's own rate, so a sparse flow's next large message can take seconds. An audit saw 3 s for 40 kB.

## Pruning

Rules were switched off, alone or in groups, in 219 hand-written tests. Those that no test missed then ran on 540 fresh trouble seeds and four kinds of workload.

| Rule | Without it | |
| --- | --- | --- |
| The hope of a better path ends in time; a guessed queue of over a second counts as strain; a full window is a sign of a queue | No test fails. Two trouble runs break, as before, and each p99 is the same. `LongLine` and `Spares` behind stock routers are the same. `SlowLine` and `FewDatagrams` spared others in 15 runs of 16, for 16 | **Deleted.** No test went with them |
| A report of a link drops the suspects beside it | It went with those three, and the worst of 40 `PeakCut` seeds then took 1,139 ms for 529 | Put back |
| Recalls at a move and at a search's end | `Grey`'s p99 is 826 ms for 663, and `CutSpares`' 679 for 604 | Kept |
| Eight small rules of path health together | `Noise` takes 400 ms for 300, with 32 probes for 23 | One of them deleted, above |
| Ten small rules of the guess together | `SlowLine`'s bystanders take 843 and 2,529 ms, for 341 and 502 | Two of them deleted, above |
| `is_settled` | A pinned seed breaks the ladder's bound, while a host's first RTOs are wide | Kept |
| A late welcome fails its path; `heeds_notice` | Nothing measurable, but these trials hardly reach them | Kept |
| Absence, cuts that bar others, paced trials, `is_bound`, trials that wait, the silent path's cap, unavoidable delay, a few packets for each sender, bulk's excuse, gaps, gentle limits, inherited round trips, last tries of a preference, the longer line's paths, the end of an outage, the storm's floor, the culprit's oldest loss | Tests of their own fail | Kept |

The three had about 40 lines. Writing tables, slots and constructors once took out 87.

**The newest rules, by reading.** `is_bound`, `level_delays`, `heeds_notice`, `review_wait`, `on_busy` and the router's patience do what their comments say. Two things are easy to miss.
A host that is behind drops routers' reports whole, so they lengthen no timer either. And `level_delays` takes an unmeasured path to be as quick as the measured ones, however slow it last was.
