# The lab's workloads in CI

Four small workloads run among the system tests, unchanged. The question was which promises CI can judge.

We played all eight twice on 32 cores at a load of about 50. The five promises without a time limit held in all 16 runs.
The second of a failover broke both times in `heavy-flow`, `hostile-border` and `spares`. On a far fuller machine the last two also broke it on 4f7809c1, where they hold on an idle one.
`overload-cut` breaks it by design.

| Option | Why not, or why |
| --- | --- |
| Judge all promises in CI | It would fail by the machine's load |
| Allow some breaks, or excuse stalls | That loosens the promise |
| Judge the untimed promises in CI, and all with `--full` | Chosen. CI makes no claim about time from these runs |

The other four have 136 to 395 processes each, and run only with `--full`. Several at once took the load to over 700, which would spoil other tests.
So do the expected failures for WL-2 to WL-5, which need the whole machine. Each may break only the promises that its tester saw broken. Those four tests have not been run.
