# Every failure for every pair, in seconds

## The problem

The one way to ask "what if this carrier fails?" was a lab run for each fault, and it did not say who was hurt. The aim: for 420 members and their policies, within 10 s, by the product's own rules,
who is cut off, who has no spare, and which failures hurt most. That is 175,980 pairs, and some 6,500 links, routers and members.

## Options

| Option | Verdict |
| --- | --- |
| Beacon in the simulator, and combine segments | It would answer for kept segments only. A host whose segments fail it searches the map, so the map decides whether a path exists. Not built |
| The checker's search | It shares no code with the product, on purpose. So it is the tests' oracle instead |
| The map's search, for each pair and each part of its path | About 15 searches a pair, of a millisecond or so each: most of an hour. Estimated |
| Two disjoint paths by max-flow | Wrong under a `sequence`, and it ranks no failures |
| **Dominators over the search's states** | Chosen. One sweep a sender keeps, at each state, the parts that all walks there share |

A path may not come to a network or a domain twice, and no state remembers that. So one sweep cannot be exact. One that takes only real paths may miss some, and finds too many shared parts. One that takes all walks finds too few.
Where the two agree the answer is proven, and elsewhere the map's own search decides each doubtful part. The sweeps call that search's `cross`, so link types, access lists and sequences are written once.

"No spare" means that one failure ends all paths, as in `tessa_spare_paths`. Under a policy that is weaker than having two disjoint paths, and it is what a planner needs.

In the shipped topologies no single failure cuts off anybody, so the ranking was empty. It now goes on by the pairs whose fastest path would move.

## Figures

A release build on two cores of a busy machine, one run each:

| Question | Seconds | Of CPU |
| --- | --- | --- |
| `examples/two-banks.topo` | 0.01 | |
| `peak-cut` | 2.6 | 4.9 |
| `transit-peak` | 3.1 | 5.9 |
| `bad-day`, with two cores and 90 routers failed | 5.5 | 10.5 |
| `global-peak`, 1,050 members | 12 | 21 |
| `peak-cut`, only 50 senders, with the sequence `0* 1-ff00:1:4 0*` | 3.2 | 5.5 |
| The same with `0 0 0 0 0 0` | 7.2 | 12 |
| The same with `0* 2 0* 3 0*` | 3.6 | 6.3 |

The first version ran both sweeps always, and queued every walk to a state that was not yet settled. Its profile showed the heap and the lists of parts. Now a walk is queued only if it is cheaper or lacks a shared part, and the second sweep runs only if the first leaves a doubt. I did not time those two apart.

The last row took 20 s at first. Its cheapest walks come to a domain twice, so most pairs went to the search. Under a sequence, states among cores now remember their domains, if there are at most eight. That left the two rows above it as they were.

## Checks

- Against all paths, listed one by one: 1,000 random policies on 100 networks of 15 members.
- Against the checker: every single failure of three networks of 18, with an access list and a sequence.
- Against real processes: a dead carrier, and a dead router with a cut. The flows that lose messages are just those that it names.

## Sequences

With a `sequence` at all 420 senders it missed the 10 s. I had expected to share whole sweeps among senders with the same parents. Two simpler things were enough:

1. **Each state's links are worked out once,** for up to 16 senders with one policy and domain. States and parts are numbers, so a step hashes nothing, and a walk's parts are marks in one array.
2. **A search keeps to the members from which a walk can still end at its destination.** Under `0 0 0 0 0 0`, 995 searches that found nothing had tried 90% of all the links tried by searches. They were within one domain, and roamed all six.

Seconds of CPU, one run each, on eight cores of a busy machine. The JSON was the same before and after in every row.

| Question | Before | With 1 | With both | On the clock, before and after |
| --- | --- | --- | --- | --- |
| `peak-cut` | 5.3 | 1.5 | 1.5 | 1.3, 0.5 |
| Everybody has `0* 1-ff00:1:4 0*` | 43 | 9.0 | 6.9 | 8.7, 1.7 |
| `0 0 0 0 0 0` | 48 | 34 | 5.3 | 12, 0.9 |
| `0* 2 0* 3 0*` | 37 | 7.1 | 6.5 | 5.3, 1.2 |
| The same, with two cores failed | 83 | | 13 | 15, 2.5 |
| Each member has a sequence of its own | 40 | | 11 | 6.7, 2.2 |
| `transit-peak`, with `0* 1-ff00:1:4 0*` | 140 | | 21 | 25, 4.1 |

On two cores the last row would still take a little over 10 s. The sweeps' own loop is now most of the profile.
