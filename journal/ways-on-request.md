# A map of links, and ways that are signed on request

## The problem

On `transit.topo` with half the carriers denied, 28 of 100 pairs that had an allowed way got no path, and with 70% denied, 74
([STO-79](bugs/sto-79-way-that-no-core-keeps.md)). The median member has 1,290 ways up and keeps 32. Keeping 64 left 10 and 61.
No choice made without the policy can cure that. [The design](../docs/reference/protocol/map.md) lets the host choose.

## Options

Only the chosen ones were built. The others' figures are estimates.

| Where the map lives | Idle cost | Verdict |
| --- | --- | --- |
| In every link state | 420 checks and 270 KB at every host's start, and every member signs in a rollover | Every host pays for what few need |
| Flooded among the cores | Hundreds of MB at a start, or a third flooding mechanism | No |
| Pushed to a member's cores | One signature a member | A sibling that lacks the signer's chain loses the list, so it needs repair. With repair by asking, the push is needless |
| **Followed, while a host needs it** | Nothing | Chosen. Nothing is stored, so a restart has nothing to recover |

| How a way is signed | Verdict |
| --- | --- |
| Three requests, each up to a core, like the copies for stock clients; the far half asked of the destination | Those copies are of a segment that exists, so little code would be shared. A way that turns below the cores would depend on members that the policy denies, and the destination must be dialled |
| **One request that walks the way and back** | Chosen: one round trip, on connections that are open already. It rests on routers not caring whether a segment starts at a core, which `sto79_…py` shows on ours |

Nobody announces that a map is whole. The search treats all members without a list as one place that leads anywhere. So one bank that is switched off,
or on 0.3, is named only in the refusals that it could overturn. The search is held against trying every path, on 4,000 random policies with sequences.

There is no refusal of a request. A dead replica, a full share and a domain that is not admitted all end as a timeout, after which the search goes round that way.

## Measured

The simulator (`examples/policies.rs`), which counts no processor time. Each pair is a new host in another domain than its peer. All start at once, where nobody has the map.
The seeds were used for nothing else. "Only on request" had no kept path after 8 s.

| Topology | Denied | Seed | Of 100 with a way: a path in 2 s | Median, slowest (s) | Only on request | Others that used the map | Of those with no way: refused in 8 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `transit` | 25% | 5225 | 100 | 0.32, 0.47 | 1 | 15 | None drawn |
| `transit` | 50% | 5250 | 100 | 0.37, 0.65 | 28 | 43 | 1 of 1 |
| `transit` | 70% | 5270 | 100 | 0.49, 0.70 | 74 | 23 | 13 of 15 |
| `tessaline` | 25% | 5350, after 50% | 100 | 0.21, 0.37 | 0 | 2 | 1 of 1 |
| `tessaline` | 50% | 5350 | 100 | 0.22, 0.39 | 0 | 26 | 15 of 15 |
| `tessaline` | 70% | 5370 | 100 | 0.26, 0.61 | 3 | 44 | 20 of 20 |

No refusal was false. Those that came took 0.51 s at most. The first two hosts that follow the map move 11 MB between members, and 115 move 120 MB.

Real processes: one domain of `transit.topo` (60 members, 614 links, one replica each) on six cores, each member denying a random 60% of the carriers.
Before, 587 of 720 flows connected. Now all do, within 10 s of the hosts' start, and 14,985 of 14,985 messages arrive (two runs, with the first rule below). 465 flows have under the 20 paths that exist. The map's own functions were under 0.1% of the steady profile.
With segments that live 40 s that lab overloaded its cores and refused 11,123 of 40,093. The old release cannot start it, so the cause is not established.
In a lab of eight members, `tessa paths` takes 0.15 s and `tessa send` 0.11 s. A search of the whole map takes 1.4 ms (99%: 8.5 ms) on a crowded machine.

## Wrong guesses

- **We turned to the map at the first rejected answer,** fearing for the 2 s. The slowest of 100 pairs at 70% then took 0.69 s. But on `tessaline.topo` at 25%, where no pair needs it,
  that moved 25 MB of lists for 200 pairs. Now the first wider sets are tried before it. Waiting for whole sets too would put 10,000 checks ahead of 420.
- **We kept such refusals open.** During a rolling upgrade that makes most payments that a policy forbids wait out their timeout, for a member that will never sign.
  Now they come once the map has not grown for 2 s, and name the member. The price: a host cannot tell 0.3 from a list that is over 2 s late.
- **We expected a topology to name both ends of a link.** It must only for peering links. Parallel links are paired by the neighbours' `hello`.
- **The first two rules for sharing a rate failed their test.** Charging each taker once for every other starved a modest member among 20 flooders.
  Charging an equal part let four flooders' bursts empty the whole. It takes both an equal part and a smaller burst.

## Left

- **A route with any kept path asks for no spare.** On `transit.topo` at 50%, 81 of 141 such routes depend on one link that an allowed way goes round; none of 59 on requested paths does.
  After a cut they wait for the link state and a request: under 2.5 s in a small simulation. Asking whenever a spare is lacking would make every host that denies one of its two parents follow the map for good.
  The next step is one search for each such route, with the map dropped afterwards.
- **Routes still fetch whole sets:** 12 MB and 10,000 checks for a new host at 70%, against 1 MB between members for the map. They are what gives 20 paths, where requests give four.
- **The rules for stuck beacons** ([KN-12](bugs/kn-12-final-and-false.md)) still hold up some true refusals for over 8 s. A map that shows no way could replace them,
  but only with fresh link states, and one core's old list would then be enough for a false refusal.
- **Members on 0.3** sign nothing on request, and a requested segment is not joined to a kept one.
