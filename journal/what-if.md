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

## What stands in the way

**Sequences miss the 10 s.** If all 420 senders had one of those above, it would take 27 to 60 s on two cores. The profile now shows the sweeps themselves, whose states multiply by the sequence's steps and by the sets of domains. Senders with the same parents repeat nearly all of that work, and could share it.
