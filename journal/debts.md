# Debts: what a link has lost in the long run

## Problem

[Flows returned to lossy carriers](bugs/rt-24-returns-to-a-lossy-carrier.md) in every real run, and in no simulated one. The simulator's noisy trial lasted 3 s and had one hostile link.
Two new troubles, `Grey` and `CutSpares`, have a whole carrier turn hostile for up to 24 s, and broke in 57% and 13% of their seeds.

## Options

All use one count for each part: a loss adds a packet whoever is blamed, and some answers take one off. They differ in what it costs a path.
The figures are runs that broke a promise, in percent. `Grey` and `CutSpares` had 100 to 400 seeds, and `Tangle` 1,500 to 2,000.

| Rule | Grey | CutSpares | Tangle | Else |
| --- | --- | --- | --- | --- |
| None | 57 | 13 | 0.1 | |
| Summed over the peer's suspects, from the first loss; 10 answers pay one | 6 | 0 | | |
| The same, with 6 answers | 2 | 1 | | |
| And the first loss is free, and none counts beside a part that passes nothing | 0 | 0 | 0.4 | Seven tests failed. A quarter of the messages took the long way under 1% loss |
| Links only, not networks, and a low cap | 35 to 42 | 1 to 8 | | |
| A path with 31 good answers clears its parts | 4 to 8 | 0 | | |
| The largest debt on a path, not the sum, beyond 1 to 3 | 1 to 3 | 0 | 0.1 to 0.4 | |
| The same for all parts, suspect or not | 2 to 7 | 1 to 7 | 0.4 | |
| **Beyond five; a part that is not suspect counts by its guilt** | 0.7 | 1.3 | 0.15 | |
| And a path's own run of answers discounts it | 5 to 12 | 0 to 2 | 0.1 | `Noise` broke in up to 5% |
| Or a suspect counts half by its guilt | 5 to 7 | 1 to 2 | 0.1 | |

The chosen row was picked on these seeds, so its figures flatter it. It is also one of the few that keep every hard seed in the tests, which is partly luck: those are chaotic.

## Cost

`Noise` sends 24 probes in 100 messages for 22, and the 99th percentile of its worst delay is 510 ms for 440. That of `Tangle` is 571 for 541.

## What is left, and wrong guesses

A sound link runs up a debt when others' probes cross it on their way to a hostile one. I expected that clearing it by a good path would cure that, and it made things worse.
I also thought that a network's debt was noise, since a network fails whole. It is what tells a flow that a carrier's untried links are probably bad too.
Real attribution over the long run, with counts for each path, has not been tried.
