# One loss estimate, with the blame shared out in hindsight

It comes with [the limits](limits.md).

**Problem.** Where a packet goes was decided by a ladder, trials, evidence, losses, a record and a rank with nine standings. The evidence weighed each link alone, so it blamed
sound links for what hostile ones lost ([KN-8](bugs/kn-1-8-9-several-faults.md)). One stray loss moved a peer for good ([KN-19](bugs/kn-19-weakened-tests.md)). The study's
running average for each link was far worse than all that ([the prototype](next-sender.md)).

## Options

| Estimate | |
| --- | --- |
| The study's average | A share of blame, once given, is never taken back. Measured with the prototype: 46 of 300 `Tangle` seeds broke |
| Greedy cover of the losses | On paper it convicts a sound link that two dead ones have in common, since that explains twice as much |
| Belief propagation | On paper it counts repeated losses of one path many times over |
| **Keep the last 128 losses, and share out their blame again and again** | Expectation maximisation over the links' rates, then Shiryaev's test for each link. Chosen |

Four owners remain: the host's `Estimate`, a peer's `Suspects` and `Search`, and a path's `Record`. The choice is one cost, in a function with no state.
**The ladder's three rungs stay,** as does one kind of trial. From the second rung only answers count, so delivery does not depend on the estimate.

## Result

Seeds 9,000,000 to 9,000,999 of each trouble, of which a few were traced while the rules were made. "New" has the new limits too.

| Trouble | Broke, old; new | Worst delay's median and p99, old | New | Probes in 100 messages, old; new |
| --- | --- | --- | --- | --- |
| `OneLink` | 0; 0 | 106, 254 ms | 106, 256 | 16; 11 |
| `TwoLinks` | 0; 0 | 116, 399 | 119, 394 | 24; 16 |
| `Machine` | 0; 0 | 114, 280 | 115, **368** | 112; **162** |
| `Tangle` | 0; **1** | 134, 581 | 126, 553 | 57; 26 |
| `Routers` | 0; 0 | 162, 561 | 153, 558 | 193; 132 |
| `Crowd` | 0; 0 | 56, 148 | 53, 114 | 49; 49 |
| `Noise` | 15; 0 | 455, 815 | 270, 461 | 22; 22 |

Of 3,000 `Tangle` seeds from 7,000,000 none broke; the old sender broke one in 2,000. That is too few to show a gain.

With real processes on six cores, one run each: `spares` 417 ms with none refused (0.3: 1,775 with 57), and `hostile-border` 457. An earlier version had 844 and 697, and `continents` 489, `longer-way` 307
and `protected` 91. 0.3 was not run beside those; on a busier machine it had 1,492 in `hostile-border` and 774 in `continents`.
**None of this has run at full size,** and the cost of lease probes has still not been timed alone.

## What each change gained

"Hard" is `Tangle` with three faults that are mostly a loss of 20 to 45%, behind routers that batch for 30 ms (`patches/hard-tangle.patch`). Counts so small are noisy.

| Change | Gain |
| --- | --- |
| The first version, beside the old windows | None of 200 seeds of any trouble broke. Hard: 23 of 1,500, against the old sender's 9 |
| Six rivals on trial for three, and four rounds for six | 14 |
| Rivals from a chance of 1%; or a last try one RTO sooner | 10 each, from 15. On 2,000 other seeds, with both: 15 against the old sender's 21 |
| A suspect counts by the odds that it has been hostile **since that loss** | With 1% loss on all links, 369 of 2,000 messages took the long way, from 924 |
| Probes wait while messages can supply the answers, and are earned faster in such noise | 118. Either alone: 369 and 666 |
| A hostile link that answers costs a fifth of one that may be dead | 42 |
| A resend keeps apart from the path that lost it, also under a limit | `Spares` 409 and 496 ms, from 462 and 554 |
| A rescued packet gets a copy if its new path shares a network or a border with the old | With other changes, seed 1: `PeakCut` 305 ms and `CarrierOutage` 608, from medians of 355 and 709 |
| A protected piece is not recalled while its copy is under way | A cut beside a tight spare: 31 ms, from 94 |
| Routers, networks and borders are blamed too, but acquitted by their first answers | FO-49 |

## What failed, and wrong guesses

- **A choice for each packet does not mend `Spares` by itself:** 2,245 ms. The peers convict one full spare and all move to the other. It takes the limits' tolls.
- **A path's own losses as a floor under the estimate:** 15 against 17 of 2,000 hard seeds, and more scatter in noise. Removed.
- **Counting each answer of a bundle:** 27 against 15. Keeping a suspect after a false timeout (22 against 23), and last copies on barred paths (25), gained nothing.
- **A guessed queue is no excuse.** With the first limits for stock routers, 9 of 500 `Tangle` seeds broke: a lossy link behind batching routers passed for a full one, and so did the sound links beside it.
  Counting a loss only on the links that the estimate blames, and allowing only a wait that no path escapes, left 1. Letting only reports excuse a loss left none. `Spares` behind stock routers paid for it: 1,399 ms for 1,001.
  The hardest seeds that still break are mostly of that kind.
- **Twice I rebuilt a fault that the old sender's journal describes:** a search found a path and left it for one that had not answered; and answers counted once in 4 ms while losses all counted, which convicted busy links.
- **Dropping the oldest loss** let a second hostile link flush out the first (`Crowd` seed 93).
- **One probe at a time in an overload** cost a quarter of what sparse flows get through a deep queue.
- **Comparing paths at each timeout** took a quarter of the hosts' processor time in a lab that had tipped over. An overloaded peer now does so every 250 ms, unless its own path fails. That has not been profiled again.

The code is about as long as what it replaces. What shrank is the number of rules.
