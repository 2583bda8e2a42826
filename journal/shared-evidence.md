# Evidence on links, for the whole host

## The problem

[One order](one-order.md) left a fix to try: clearing links from all of a host's answers. No simulated trial had more than
13 peers, so none showed the fault that `bad-day.yaml` did. Two kinds were added first. `Crowd` is 40 to 120 mostly quiet flows
and two hostile links in turn. `Noise` is 20 busy flows, 1% loss on every link, and one hostile link.

## What was tried

Rows are cumulative, on seeds from 0, which we also traced. A `Tangle` count of 3 and one of 6 do not differ.

| Step | `Crowd` broke | `Tangle` broke |
| --- | --- | --- |
| Before | 50 of 600 | 10 of 3,000 |
| A filter for each link beside the peer's tomography; links cleared by any peer's answers | 8 of 600 | 3 of 3,000 |
| A link's delay does not count as the host's false timeouts | 2 of 1,200 | 12 of 9,000 |
| The filter in place of the tomography, and cost in place of two standings | 0 of 600 | 6 of 3,000 |
| A path's own answers count twice | 0 of 400 | 5 of 5,000 |
| Odds up to a million, a learned rate of stray losses, links only | 0 of 400 | 5 of 5,000 |

`Noise` went from 14 of 300 to 5.

The filter treats links as independent, so a path that keeps losing convicts all its links, and an early loss is never
explained away. Three cures for that failed:

| Cure | `Noise` broke, of 300 | Why |
| --- | --- | --- |
| None | 44 | |
| "One culprit is enough": a loss counts less against each link of a path that is explained | 91 | A busy lossy link was excused by quiet ones |
| Expectation propagation over the last 64 losses | 159 | With capped odds, blame swung between two links by factors of 10^10 |
| A link is excused only by likelier ones | 3, against 5 | No gain, and 3 of 500 `Routers` broke |

The first three rows also count misses of a bound that does not hold under noise; the last does not. What worked was to let a path's
own answers outweigh the estimate, which is the old lesson again: delivery must not depend on a diagnosis.

Transit networks were accused too at first. A network and the link into it are on nearly the same paths, so the network took the
blame, and only links are barred.

With odds capped at 1,000, 24 lucky answers acquitted a link that loses a quarter, which a busy host sees every few seconds.

## What fresh seeds and the full size found

Of seeds from 1,000,000, `Tangle` broke 10 of 20,000 (before: 62 of 19,596) and `Crowd` 1 of 2,000. But **`Routers` broke 29 of 6,000** (before: 8 of 19,596),
which 500 traced seeds had not shown. Probes on dead paths convicted the links of the one path that worked, and the peer left it for a silent one.
Now, after a cut, the estimate alone convicts no path that has answered, and unheard paths rank below it. Of the first 1,500 of those seeds, 2 still
miss the simulator's bound, by 46 and 110 ms, and none the second. Doing so after every loss cost `Crowd` 2 of 500 and `Noise` 6 of 150; as kept they are 1 and 3.

`bad-day.yaml` ran before that mend, at 754d9d3, alternated with 93bb1d1 on a quiet machine of 32 cores. **It was worse.** Many other changes lie between the two, and the cause is not traced.

| Seed | 93bb1d1 | 754d9d3 |
| --- | --- | --- |
| 1 | Held; longest 980 ms | The second broken 38,791 times, those shown at the paused router; 3,057 refused; longest 3,151 ms |
| 2 | Held; 653 ms | Broken once, at the paused router; 1,880 ms |
| 3 | Held; 928 ms | Held; 987 ms |

The median delay rose from 37 ms to between 58 and 71, and memory from about 13,600 MiB to between 15,700 and 16,700. Nothing was lost or unknown.
