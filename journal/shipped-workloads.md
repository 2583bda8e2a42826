# Shipping the workloads, and guessing their memory

The figures in `docs/performance.md` came from files outside the project, so no reader could repeat them.
One command should play the peak, also from an installed program.

## How they are kept

| Option | Size | Outcome |
| --- | --- | --- |
| Generate them | None | No. `tessa lab topology` with its default seed gives another network, and `hub-peak`'s 2,800 flows were drawn by Python's generator. Figures would no longer compare |
| Gzip the large files | 155 KB | Not built. It needs a decompressor, and either files that nobody can search or diff, or a build script |
| **Plain text, compiled in** | 1.7 MB, beside a release build of 33 MB | Kept. It is in the lab's crate, which a member's build leaves out |

`outage.topo` is `tessaline.topo` with two numbers changed, so it is made from that, which saves 463 KB.
Written out, all files equal the originals byte for byte, but for three comments that named their generator, and the key below.

## `hub-peak` at any rate

`--rate` replaces `load.messages_per_s` and leaves listed flows alone, and 0.3 documents that. In `hub-peak` they carry 42% of the load,
so it was generated anew for each rate. With `load.scale_flows`, the rate is the total. The rates as written are kept beside the scaled ones,
since a plan stores its scenario and a run may scale it again, even from 0. At 650,000 a second, the planned scenario equals the generated one in every value.
The generator rounded to six digits, so at odd rates the two can differ by that.

## Memory

The estimate is 2 MiB a process, and 4 KiB more for each network; 24 KiB a flow; and 5 KiB for each message a second, up to 24 MiB a host.
It was fitted to these earlier runs, of several builds, so they are no independent test of it.

| Lab | Processes | Flows | Took, GiB | Estimate |
| --- | --- | --- | --- | --- |
| `small/continents` | 136 | 1,062 | 0.28 to 0.36 | 0.32 |
| `small/hostile-border` | 395 | 400 | 0.79 to 1.08 | 0.90 |
| 100 members under a light load | 651 | 48,000 | 2.6 to 3.5 | 2.6 |
| `bad-day` | 2,676 | 200,000 | 13.2 to 13.4 | 14.6 |
| `peak-cut --rate 500000` | 2,676 | 200,000 | 16.3 to 16.9 | 16.5 |
| `transit-peak --rate 500000`, collapsed | 2,772 | 200,000 | 29.0 | **16.8** |
| `transit-rollover` | 2,772 | 200,000 | 19.8 to 27.6 | **14.9** |
| 60 members with 614 links | 264 | 720 | 2.0 to 3.1 | **0.6** |

- A flat price for a process, fitted to full size, was about 30% too high at a quarter of that size.
- Without the bound for a host, an overload of two endpoints would be refused, though their queues are bounded.
- Beaconing among many cores and parents has no price, nor has a rollover. So the check stops a laptop from starting the peak, but it does not
  promise that a lab fits. `global-peak`, at about 52 GiB, is an extrapolation.

A warning would scroll by while the kernel began to kill processes, not only the lab's, so the lab refuses. Since it is a guess, `--ignore-memory` overrules it.
