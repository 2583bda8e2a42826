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

## A cold CI

CI must take under 20 minutes on 2 cores. We timed its parts on a busy machine, at 2ddf162 and
2c2203f, and not the whole on 2 cores.

| Part | Cost |
| --- | --- |
| `clippy`, with the C libraries | 3.7 CPU-minutes |
| Building the tests | 9.9 CPU-minutes, a quarter of it for `lab` and its unit tests |
| The tests with real networks | 8.4 minutes while starved, of which 2.5 were CPU |

On 2 cores that is about 15 minutes, and the unit tests come on top. These builds were not
incremental, and CI's now are not either. One codegen unit for `lab` saved 19 of its 146 CPU-seconds,
but made the simulator's tests a quarter slower, so we left it. The network tests mostly wait, and two
at a time would save about four minutes. We did not try it: they have time limits, and a flaky CI
costs more.
