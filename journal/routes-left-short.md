# What a link state costs a host, and the route that never settled

## Only routes that are left short hear of a dead link

A route that keeps 20 paths and a spare needs nothing. It is now only marked, and notes what it has lost if its paths are ever replaced. Nor does it hear of the repair.
In the directory's test, a cut and its repair told 200 routes, and now tell none.

**The first version made it dearer.** It asked `RouteState::need` of every route as each end's link state came. In `trunk-stampede` that took 5.6 core-seconds, and `is_up` 2.5, at the worst moment.
A trunk's cut leaves most routes short, and for those `need` listed all risks of every path. Now paths are counted first, a route that already has a turn is skipped, and each path is asked for one risk at a time.
`need` then took 1.0 to 1.2 core-seconds in three runs, `is_up` about 1, and `on_links_down` 1.6 to 1.9. In the 3 s after the cuts, directories took 4.3 and 5.3 to 6.5, against 7.5 and 11. We have no such profile from before the rule.

Not built: a mask of paths for each interface, which would spare reading them. It takes 1 KB a route, and cannot tell whether a spare is left.
An answer with no news still combines: that is 3 to 10% of the calls.

## The route that kept `trunks.topo` from settling

We had inferred one that was parked for good. In the simulator, 2 of 12,600 routes were unsettled after 4 s, and one for 36 s. Neither was waiting for a source.
Both ends hang below one member, so they have two paths, and every path over a core would cross that member twice. Short of 20, the route fetched all segments of every core above its peer: 270 to 600 each, checked under the budget.

Now no wider step follows if every way up shares a member with every way down. The full lab was ready after 73 to 75 s in four runs, and 103 s on a noisy host. Before, it waited out its 30 s and took 119.

## The ways of a link state

Each was switched off alone, under 118 scripted tests of the simulator (`patches/ways-of-a-link-state.patch`).

| Way | Tests that fail |
| --- | --- |
| From its signer to its cores | 1 |
| And to a core past its only one | 1 |
| Over core links | 7 |
| From a core, in the member's turn | 11 |
| From its second core | 1 |
| After neighbours' digests differ | 1 |
| Past dead cores | 1 |
| Between hubs | 3 |
| From a host's replica on to the cores | **None** |
| From a member that is cut off to its children | **None** |

The last two came with [STO-45](bugs/sto-45-down-that-only-hosts-remember.md) and [OP-6](bugs/op-6-needed-link-held.md), and digests probably cover both by now. They are kept: we did not run the system tests and random seeds without them.
Together they are about 25 lines, and cost nothing in a calm network. The ways to siblings, to and from hosts, and by a report's number were not switched off.
