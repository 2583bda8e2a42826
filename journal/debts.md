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

## A trial before a return

Real histories of `small/lossy-carrier` showed two kinds of return. A flow whose path had lost a packet or two by chance moved to an old suspect that had not answered at all.
And the copies of a last try took one that had answered once. `Blinks` plays that workload, and broke only once its routers batched and half of its flows were quiet.

Now either needs 12 answers in a row. The traces also showed sound links with the worst debt there is: answers come before timeouts, so the last five events of a trial through a hostile link
looked like a part that passes nothing. That count now goes by when packets left, and answers that come together all repay.

| Rule | Blinks | Grey | CutSpares | Seeds |
| --- | --- | --- | --- | --- |
| Before | 16 of 220 | 3 of 170 | 5 of 300 | From 0 and 1,000 |
| A loss adds to each debt by its size beside the largest | 6 of 100 | 4 of 70 | 0 of 100 | From 0; with the new counting |
| A trial before a return | 1 of 220 | 1 of 170 | 5 of 300 | From 0 and 1,000 |
| And every answer repays | 0 of 120 | 2 of 100 | 1 of 200 | From 1,000 |
| And at rung 2 no hope of an untried path counts | | | Over 27 of 150 | From 0. The first hostile path to answer then wins |
| **In use: no answer repays that has overtaken another** | 3 of 120 | 0 of 100 | 7 of 300 | From 2,000 |

The last row is not the best measured. It is one of two among 14 close variants that keep every hard seed of `Tangle`, which is chaotic, so it was chosen on those. On 1,500 new seeds of that none broke.
It does nothing for RT-26, whose returns come at the second rung, where any answer is taken.
