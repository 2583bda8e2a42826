# Telling a regression from scatter

Runs were compared with `jq` and by eye. `tessa lab compare` must mark what is worse from three to seven runs a side, of figures that are far from normal: one run in three may collapse.

I tried two rules on normal noise, 20,000 times or more each. The table gives how often one figure is marked as worse.

| Runs a side | Ranges apart, medians further apart than A's range: no change | A shift of 3 standard deviations | 90% of pairs of runs agree, medians 2 of A's standard deviations apart: no change | The shift |
| --- | --- | --- | --- | --- |
| 3 | 3.3% | 79% | 2.9% | 78% |
| 5 | 0.2% | 63% | 0.9% | 85% |
| 7 | 0.01% | 49% | 0.2% | 88% |

I built the first, which is easier to say. But a range grows with the runs, so it found less the more one ran. The second is a rank test with a least effect, and is the one that stays.

Only A's scatter counts. With both, a build that collapses in one run would excuse its own slowness in the others.
A count that was 0 in every run of A, such as refusals, is marked at its first appearance, since one collapse moves no median.

On real runs of two banks across a cut, three a side: a batching wait of 8 ms gave 7 figures worse and 2 better, and the same setting twice gave no mark (both under the first rule).

**What is left.** A report has about 15 figures, so with three runs a side some figure is marked by chance in up to a third of comparisons. A rare collapse in B is not marked if A had any refusal; only the range shows it. A report does not name its scenario, so two with the same size, length and events pass for one.
