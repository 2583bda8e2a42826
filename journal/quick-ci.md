# CI in half the time

## The problem

A cold CI took 27 minutes on 32 cores: by estimate 6 for builds, 10 for the Rust tests and 11 for the system tests. A red CI lands nothing, so a cure must not add chance failures.
Both limits on tests at once, four labs and 17 workers, were guesses. Nobody had measured what a test uses.

## What the tests cost

Measured on 7ac72b3e, held to 4 cores of a machine that others kept busy. The three kinds overlapped, so the times are long. A system test's CPU is read from `/proc` in its namespace as it ends:
the kernel's account of children leaves out the processes that die with a namespace.

| Tests | Seconds, added up | Of CPU | Longest |
| --- | --- | --- | --- |
| 516 system tests | 11,856 | 1,438 | 128 s |
| 313 with a lab, in `tessa/tests/network` | About 3,300 | 934 | Those that start Java, which compiles the example each time |
| The lab's own, mostly the control simulator | | 712 | 246 s on one thread, while starved |
| The endpoint's `engine` | | Not played to its end; some tests use all cores | |
| The endpoint's `sessions` | | 151 | 116 s, on one thread |
| The gateway's own | | 66 | 21 s |
| The other 29 binaries | 56, in turn | 80 | |

So a system test uses an eighth of a core, and 17 workers kept two of 32 cores busy. A lab uses under half a core.

## How much crowding they stand

| Run, on 4 cores | Failed |
| --- | --- |
| System tests, five to a core, beside four labs, the simulators and compilers | 1 of 518: `test_connections_past_the_limit_keep_no_host_out`, itself half a core |
| The lab tests, one to a core, in that same crowd | 7 of 313 |
| 131 of those, with six of the seven, one to a core, beside work of idle priority only | 0 |
| One timed system test, 24 times, eight at once | All eight of one round, at the same moment, as a build ended beside them |

We had expected the system tests to be the touchy ones, and it is the lab tests. The last row is why no build runs beside either.

## Options

The times on 32 cores are worked out from the tables.

| Option | Gain | Decision |
| --- | --- | --- |
| Three system tests for two cores, 48 in all | From 700 s to about 260 | **Taken.** That is under a third of the crowding above. On 2 cores it also brings them from 99 minutes to 66 |
| 64 or more | 60 s more at most, since the longest takes 128 s | Not worth a chance failure |
| A lab for two cores, 16 in all | From over 500 s to about 150 | **Taken.** It is half as dense as `cargo test` has always been on 2 cores |
| The three simulators side by side, as soon as the tests are built | In turn, each waited for its longest test. Now they take the longest's time, partly beside the release builds | **Taken.** They read no clock |
| All test binaries side by side | Under a minute more | No: each starts a thread for every core, and some have time limits |
| nextest | The same minute | No: one more tool to install, and the limit on labs would have to hold across processes |
| The simulators beside the system tests, at idle priority | Up to 2 minutes | Not needed yet. They would still share caches with timed tests |
| One folder for the release builds | Dependencies built once | No: cargo locks it, so the builds would run in turn |

Thirteen system tests of 45 s or more lacked the mark `long`, and now start early. CI prints the slowest tests of both kinds, and each system test's seconds of CPU.
The last release, which the [upgrade tests](upgrades.md) need, adds one build, once for each machine.

No test was dropped, and no limit changed. The Rust tests are divided by target and by the filter `sim::`, once with it and once skipping it, so a new test always falls into exactly one step. The steps list 1,913 tests, as does `cargo test`.

## The result

A run from a clean clone took **909 s** on 32 cores, while other work held about a third of them. The last release was already built.
On a quiet machine, and with that build, a later one took **876 s.** Both passed. The table is of the first.

| Step | Seconds |
| --- | --- |
| Tools | 22 |
| Building the tests, beside the linters and the release builds | 246 |
| The three simulators, side by side | 166 |
| The other Rust tests | 203 |
| Doc tests | 7 |
| System tests | 265 |
