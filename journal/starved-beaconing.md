# Beaconing on a starved machine

## The problem

In the simulator, every pool of `transit.topo` had a path 0.4 s after new keys. With real processes on a full machine the cores'
speakers were still busy after 18 s, and had used 130 processor seconds. A speaker there gets about 60 ms a second,
and waits up to 0.7 s for each turn. The simulator has no such waits, so we counted in the processes.

Each row is one run of `transit-rollover.yaml`'s new keys, on 21 to 28 of 32 shared cores. Figures are for all 78 speakers, a second, from 2 to 8 s after.
Lookups and the trust flood were changed between the rows too.

| | Offers ended | Wants that failed | Choices | Last first path asked for | Last spare |
| --- | --- | --- | --- | --- | --- |
| Short turns (d60b773) | 40,000 to 120,000 | 14 to 264 | 90 to 800, and rising | Not in 18 s | Not in 18 s |
| Digests wait for offers in flight (10c1f03) | 450 to 30,000 | 300 to 1,050 | 600 to 1,400 | 9 s | 12 s |
| Offers name their keys (150501a) | 30 to 9,000 | 0 to 161 | 240 to 1,250 | 4 s | 8 s |

## What it was

**A digest raced with the offers.** Every round, a member sends the digest of the offers that it holds. Any offer on its way made that differ,
and had all 1,100 sent again: 75 links a second. Offers under old keys are left out then, so pools chose anew, found nothing superseded in
their choice, and began the refill at once. The digest now names the last message that it includes. A cold start had suffered too:
970,000 offers ended in it, and now 70,000.

**Old offers looked like any other.** They stay so that no choice changes. But a pool that did choose again took one, asked for it in vain, chose
again, and so on through hundreds, while that want stood in for its first path. We had told new offers from old by when they came,
which fails when news takes seconds. An offer now carries one byte of each key's ID.

**Turns were long, and then too short.** A speaker reviewed all pools in one turn, judged every signer again at each piece of trust material, and
read its whole store for each child that called. We first cut a turn to four pools. But a turn has a fixed cost of several
milliseconds, and a pass then took twenty waits. It is now bounded by the routes judged. We did not measure these by themselves.

## The spares that did not come

Seven of 6,348 pools had no spare for 10 to 30 s. A neighbour's spares each avoid one thing, and the one that a pool could use may run through
the pool's own domain. Two changes cover that:

- Offers that no superseded key has touched can now be told, and may stand in. In the simulator that alone leaves no pool without a spare from 0.6 s to 30 s (95a8534).
- After a second without progress, a pool names the offer that it needs, and that is passed upstream. Five cores are enough to need this; it is a test.

## The refill still has a timer

We meant to replace it by the budget. But replacing one segment costs about 2 ms in all: two signatures, three replicas' checks, and an offer on each
of 24 links. For `transit` that is some 250 processor seconds, where the workload leaves 8 cores. So the refill must take over 30 s whatever paces it,
and must not start while hosts lack first paths. Those ask 1 to 3 s after the keys change, so a core cannot wait for their questions as its signal.
A rate low enough, begun late enough, is the timer under another name, and would lose the single wave for each origin. We did not build it.
On machines of their own, cores wait longer than they need to.
