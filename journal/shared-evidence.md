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
