# What CI costs, and what the fuzzers ran

## The fuzz targets joined the workspace

Outside it, nothing built them, so they could go stale unseen. Checking them as a project of their
own would have built the dependencies again. As members that are not default members, they cost
`clippy` a few seconds, and `cargo test` nothing.

On 95bcd74, all fourteen ran for 10 minutes each, with overflow checks and a limit of 1 GB,
on a busy machine. None failed.

| Target | Million inputs | Target | Million inputs |
| --- | --- | --- | --- |
| `packet` | 246 | `config` | 50 |
| `endpoint` | 156 | `checker` | 43 |
| `statement` | 148 | `trust` | 21 |
| `underlay` | 147 | `router` | 7 |
| `segment` | 102 | `store` | 4 |
| `frame` | 58 | `scenario` | 1 |
| `topology` | 8 | `policy` | 7 |

No target fed the gateway's parsers, durations, times or PEM. `gateway` and `text` now do. On e7fdd94 all sixteen ran for
200 s each, and none failed.

## A cold CI

CI must take under 20 minutes on 2 cores. Run whole, from a new clone with the crates downloaded, it
came too close. Each column is one run, held to 2 cores of a machine that was full of other work.

| Seconds | 90dda6e | 23f28d8 |
| --- | --- | --- |
| `clippy`, with the C libraries | 186 | 203 |
| Building the tests | 427 | 448 |
| The tests with real networks | 407 | 219 |
| All other tests | 53 | 79 |
| The audit's own checks | 24 | 23 |
| **In all** | **1,110** | **974** |

- **One lab per core, four at most.** We had feared that labs side by side would fail on their time
  limits. A loaded test lab takes 0.5 to 0.7 cores, and four on 2 cores passed four runs of four.
- **Less to build.** The examples are linted but not built. Without optimisation across code units,
  `control` compiles in 49 CPU-seconds in place of 65, and the simulator's tests took 39 s for 37. The
  table does not show that gain: the tree had grown, and the machine's load differed.
- One codegen unit for `lab` saved 19 of its 146 CPU-seconds, but made the simulator's tests a quarter
  slower, so we left it.
- Every step now runs whichever fails. One failed test used to hide the doc tests and the audit's checks.

## What made tests fail by chance

We ran four labs on one core to provoke failures, and found two causes.

**Starved replicas.** The lab ran replicas at niceness 12 and 17, which suits a machine that the lab
itself fills. Beside any other busy program they got 2% of a core, gave no reply in 2 s, and broke
promise 5. Our first cure (in the history of `tests/network/harness/turn.rs`) ran the greedy tests
alone. That took 234 s on 3 cores in place of 142, and does nothing against other programs. Now a lab
of under 64 nodes ranks nobody.

| Four labs on one core | Tests that failed, of 56 to 58 |
| --- | --- |
| Ranked, three runs | 7, 5, 7 |
| Not ranked, one run | 2, in the two labs that were still ranked |

One of those two, the plan for three machines, has been unranked since. The other is SCION's default
topology, which has over 64 nodes. On a starved machine `lab up` can take its silent replicas for
settled ones, and return before all paths exist.

**A restart that no neighbour noticed.** The doctor's test turned a parent link into a peering link and
restarted the member within 10 ms. Nobody dials over a peering link, so the parent heard of it only when
it next used its dead connection: after 0 to 32 s in 20 tries, against a limit of 15. We first blamed the
easing after a restart, but waiting for that to lengthen did not reproduce it. Greeting over every
peering link would cost a handshake for each at every start. For a while the test's restart took 2 s,
which only hid the case. Now a replica also dials the links that its stored segments came in by, whatever
their type, and the restart takes 10 ms again.

## Five more, found by repeating the suite

CI runs two labs on 2 cores. We ran the suite that way again and again, and beside it with four.
Only the ban failed at CI's own load.

| Test | Cause | Cure |
| --- | --- | --- |
| All pairs | It took a router's SCMP message for its packet; by all signs a warning of a link in doubt | It skips those warnings only. `tessa ping` had the same fault |
| A node that cannot start | Router and replica raced to fail on one broken key | It breaks a key that only routers read |
| A rotated key | It counted the paths just after a link came back, got 4, and waited in vain for 4 among the 8 | It demands all 8, before and after |
| A lifted ban | A replica that had cached a set during the ban served it for 30 s more | Such sets are compared with their source after 2 s, and the test now fills every cache during the ban |
| Killed and paused hosts | **A weakness of the product, not cured** | |

In the last, the machine fills, and the batching wait grows from 1 to 32 ms on some 14 hops. A host
reads that as a queue of 270 ms, limits its bytes in flight, and refuses messages at 400 a second. It
failed 6 of 84 runs with four labs on 2 cores, and none of 60 with two or three. We first blamed the
stopped peers' packets for taking up the limit. But letting it grow whenever nothing was late or lost
still failed 4 of 96. The throttle would have to know how much of a delay is batching.

Pinning to two cores of a large machine hides this, because nodes read the idle time of the whole
machine. We gave the tests a `/proc/uptime` that counted only their two cores.

## The core mesh beyond CI

`a_core_mesh_stays_within_bounds_and_diverse` has 11 cores, because larger meshes take minutes. We ran
them once, with 24 neighbours each, on ada92ce.

| Cores | Segments kept, and the cap | Signatures made, and checked, for each | Pairs that two links can part | Seconds |
| --- | --- | --- | --- | --- |
| 30 | 39,420 of 43,500 | 2.6, 4.0 | 0 | 36 |
| 60 | 168,840 of 177,000 | 2.6, 4.3 | 0 | 224 |

Both are just over the 4.0 checks that the test allows its 11 cores.
