# The fastest path for all, or spreading

## The problem

If every flow takes its fastest path, a few core links and routers carry much of the traffic, and one
cut hits many senders. Spreading flows over nearly as fast paths should even that out. It also costs:
more links are in use, so each datagram carries fewer packets.

## What was built

Spreading adds to each path's round trip a random cost of up to 2 ms and a sixteenth, fixed for each
session. So a flow stays on one path and needs no state for it. Commit e4139ab has both:
`TESSA_VARIANT=fastest-for-all` sets that cost to zero.

60 members, 30,000 messages a second, the busiest core link cut, seeds 1 to 3. The variants ran at the
same time on ten cores each, and changed cores between seeds.

| | Spreading | Fastest for all |
| --- | --- | --- |
| Median delay | 21.8, 20.8, 21.0 ms | 20.8, 19.8, 20.5 ms |
| Worst delay across the cut | 218, 209, 213 ms | 208, 204, 207 ms |
| Senders hit | 2,229, 2,326, 2,235 | 2,286, 2,349, 2,289 |
| Cores | 6.00, 5.93, 5.69 | 5.32, 5.78, 5.53 |

Full size at 500,000 a second on one 32-core machine (2470d4c, with the same cost set to zero), seed 2.
Both were past the machine's limit after the cut.

| | Spreading | Fastest for all |
| --- | --- | --- |
| The three busiest routers, before the cut | 15.6, 15.0, 14.1% of a core | 15.0, 15.0, 14.1% |
| All routers | 15.7 cores | 15.0 cores |
| Refused | 15.8% | 16.5% |

With seed 1, spreading was saturated from the first second and 59% were refused, against 6% for the
fastest path. That run was the first on a fresh machine and spent half its CPU in the kernel. An
earlier run of spreading with that seed (dd26474) refused 8%, so we do not put it down to the design.

## The choice

The guess was that spreading would clearly relieve the busiest routers. On one machine it does not:
it costs 2 to 13% more CPU and about 1 ms, and moves few flows, because between domains the next
path is seldom within a sixteenth of the fastest.

It stays all the same, and narrow. Links in the lab have no capacity limit, and so cannot show what it
is for: where two links are about equally fast, the fastest path for all would leave one empty. That
benefit is not measured. A member whose bill is CPU alone would be a little better off without it.
