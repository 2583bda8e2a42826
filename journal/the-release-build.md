# The release build

**Problem.** Thousands of processes take turns on a lab's cores, so each wakes with cold code, and the layout of that code counts. A study found a static, profile-guided build
at a fixed address 15 to 30% cheaper. Members' binaries must keep address randomisation, name look-ups and any processor, which rules out all of that but the profile.

**Decision.** `cargo build --release` has thin link-time optimisation. `packaging/optimize` makes the profile-guided build, with one code unit.

| How to get the counts | |
| --- | --- |
| A thread in each node writes them when told, as in the study | Code in the product that only a build needs |
| Stop the lab's nodes gently, so that they write at their exit | The lab kills them on purpose, and a killed node's counts would be missing |
| **Counters in a mapped file for each process** | Chosen. It counts no values, so indirect calls are not promoted |
| Commit a profile | It goes stale with every change, and fits one compiler |

Code that the training never ran is compiled for size. So the training has a cut, a hostile link, a stampede, a rollover and a pair of gateways. Its topology and seed are no workload's.

## What it gains

Full size on 32 cores without AVX-512, the two builds in turn, one run a rate. The script took 535 s beside another build.

| `peak-cut` | No link-time optimisation | Profile-guided |
| --- | --- | --- |
| 500,000: across the cut; median; batching wait, ms | 417; 61; 16.8 | 328; 51; 14.5 |
| Own code of routers; hosts, in cores | 5.3; 7.9 | 4.5; 7.0, at that shorter wait |
| Delivered a second, of 1,000,000; of 2,000,000 | 641,000; 757,000 | 808,000; 920,000 |
| Ready, s | 64, 60, 60 | 55, 52, 49 |

Neither holds 1,000,000 a second with those rules for batching and sending.
