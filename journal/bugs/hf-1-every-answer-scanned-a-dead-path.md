# HF-1: Every answer scanned a dead path's packets

- **Found by** a model tester, and bisected to a9547d40.
- **Showed as** 14,000 to 148,000 refusals across the cut of `small/heavy-flow`, in 18 runs of 22. CI judges only that workload's untimed promises.
- **Cause.** An answer counts toward a link's record only if no earlier packet of its path is still awaited. `Flight::awaits_before` looked for one from the head of the log. After a cut at 80,000 messages a second, 14,000 packets of the dead path head that log until their timeout. a9547d40 began to ask for every answer, where the first of each batch had asked before. So the host spent about 700 ms in 14,000 scans of 14,000 entries. It then took its own stall for an overload, moved to slower paths and refused.
- **Fix.** Each path's search goes on where its last one stopped, so no path scans an entry twice. No packet changes, and all that a9547d40 fixed stays. `count_answer` had the same fault whenever a peer was in trouble, and shares the fix.
- **Tests.** `a_heavy_flow_has_nothing_refused_while_a_dead_path_holds_thousands_of_its_packets`, and a property test of `Flight` against the plain scan.

## Wrong guesses

- That commit changed four rules of path choice, so I built a switch for each. None was needed. The trace showed nothing at all for 880 ms, then 14,323 timeouts in one turn and 644 ms in the host's own socket: the host had been computing.
- The new trial, `HeavyFlow`, passed at first, with 251 ms at worst. **The trials charged a host for packets and for nothing else,** so no fault of complexity could show in virtual time. The engine now counts the entries that it scans, and a trial's machine can charge for each. At 2 ns an entry the trial fails as the lab does.
- With the fix, one seed of eight still refused 80,000, before its cut. That machine began with a batching wait of 18 ms, and the trials' sockets hold 2,048 packets and know no bundles, so one overflowed. The trial now has the 4 ms of a machine with room. What followed the overflow is worth keeping for PU-6: 1 to 4% of loss behind 15 ms of queue had guessed limits fall from 31 to 10 MB/s, and they stayed there for seconds.

## Figures

| | Before | After |
| --- | --- | --- |
| `HeavyFlow`, refused: the median and the worst of 8 seeds | 165,900; 194,869 | 0; 0 (12 seeds) |
| The same, the slowest message in ms | 2,068; 3,506 | 189; 218 |
| `small/heavy-flow` on four cores, refused | 28,607; 69,426; 142,186; 143,203 | 0; 0; 0; 0 |
| The same, the slowest message in ms | 996; 1,183; 2,231; 2,598 | 212; 254; 264; 318 |

The real runs before the fix logged every timeout, and compilers ran on the machine's other cores in all of them.

Seeds 1 to 20, on a machine that others shared, then held in **16 runs of 20.** The four that broke fell within the same two minutes, beside a release build and the seeded
trials, and three of them refused 54,000 to 339,000. Those four seeds held in all of nine more runs, with 616 ms at worst. So the flow still
collapses when its host is short of processor time.

On a quiet 32-core machine, seven labs at a time, c6738d2a held **21 runs of 21** with none refused, and its slowest message took 593 ms. In turn with it, 7ac72b3e refused 14,000 to 414,000 in 16 of 21.
`peak-cut --rate 500000` did not change: 455, 394 and 335 ms across the cut, against 398, 400 and 343, on 27.5 to 27.7 cores. All six runs kept every promise and refused nothing.

## Left

`expire` and `recall` still go through the whole log. Both are counted, and run once for a timer or a move, not for each packet. Comparing paths and weighing the estimate are not counted yet, so the trials still get them free.
