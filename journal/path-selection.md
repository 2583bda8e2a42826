# Which segments a lookup returns, and which paths a host keeps

## The problem

In the full network a member has up to 32 up segments, two domains share over 1,000 core segments,
and a destination has up to 32 down segments. Hosts need paths for about 100,000 pairs at the start.
Fetching, verifying and combining everything costs 16 ms a pair at the host alone.

## The choice

**Servers** return 8 down segments and 3 core segments per pair of cores, picked for few shared
links. **Hosts** pick paths one at a time: the cheapest, where a link or network costs more each
time it is used, and in the second half anything that all picks so far depend on costs more than any
latency. Only joins whose cheapest parts could win are looked into. A host that ends with fewer
than 20 paths asks for a wider set, so narrow ends and strict policies still get all there is.

`lookup_load breadth`, on the 32 cores and most of two domains of the full topology, 955 pairs:

| | Narrow, widened on demand | Every segment |
| --- | --- | --- |
| Signatures per pair | 33 | 217 |
| Host CPU per pair | 2.75 ms | 16.0 ms |
| Pairs with under 20 paths | 4 | 4 |
| Fastest path, over the fastest of all: p99 / worst | 0 / 0.1 ms | 0 / 0 ms |
| Latency lost when a link of the fastest path is cut: p50 / worst | 1.0 / 8.9 ms | 1.8 / 10.8 ms |
| Pairs left with no path by the 4, 8 and 16 busiest core links | 0, 0, 0 | 0, 0, 0 |

A second draw, of 1,908 pairs on a starved machine, was worse: the fastest path was up to 4.8 ms
off, and 8 or 16 cut links left 5 pairs with none (4 links: none). The full sets timed out for a
fifth of the pairs there, so we do not know how many of the 5 they would have saved. Core segments
are picked for each pair of cores on its own, so all pairs may favour the same few links between
two domains; picking across pairs is the next thing to try.

We expected the narrow set to lose peering paths, which need the right down segment. It hardly
does: a member has at most 8 parents, and 8 diverse segments pass through all of them.

## Two cut links

In one full-size run, all the paths from several members to one core crossed one of two links, and
cutting both cost a lookup and 2.5 s. We counted such pairs offline, on all segments of the full
topology. The table is for 6,883 pairs whose destination is a core, under a policy that forbids one
domain. For any destination it was 19 of 6,736, and without a policy none.

| | Pairs that two links can part | Pairs looked up again, wider | Latency lost to one cut, mean |
| --- | --- | --- | --- |
| Before | 329 | 1,065 | 1.91 ms |
| The server's three core segments share no link (0505cb6) | 123 | 1,071 | 2.21 ms |
| **The host widens if two core links carry all its paths** (5782901) | 0 | 1,394 | 1.91 ms |
| Both | 0 | 1,194 | 2.20 ms |

The server cannot know the policy, so its disjoint segments often lead through the forbidden domain.
Only the host can see what is left. Three links can still part a fifth of all pairs.

## One dead router

In another run, one router of a destination took all 32 paths to it. Its domain has seven cores, so
"the fastest from each core" filled seven of the eight places, over two links that share a router.
We had counted links and networks, and segments do not say which links share a router. A reply now
adds a segment over each link into the destination that it would have left out.

| Offline, 28,914 pairs with the workload's policies | Pairs that one router can part | Down segments a reply |
| --- | --- | --- |
| Before | 23 | 7.66 |
| Every way in | 0 | 8.32 |

A core as destination, and routers on the way, have no such rule. None of 28,844 pairs with a core as
destination could be parted, but some have only three ways in, so that is partly luck. Widening
whenever there are under four raised the wider lookups from 4,598 to 8,775, and was left out.

## What a host's start costs

We took the combiner for a large part of the 21 s in which 512 hosts get their paths and sessions,
and meant to make it several times cheaper. A profile of one full-size start at 07ee752 says otherwise:

| CPU seconds | Hosts | Replicas, beaconing included |
| --- | --- | --- |
| Checking and making P-256 signatures | 114 | 124 |
| X25519, for sessions | 26 | 0.5 |
| The kernel | 14 | 28 |
| Decoding segments | 4.5 | 6.3 |
| Combining or selecting | 5.1 | 0.1 |
| All | 208 | 252 |

One route takes about 0.1 ms to combine, so the combiner was left alone. The start shortens only with
fewer checks. Checking a spare path at its first use would save most of a host's, but would move
them, and the discovery of a forgery, into the moment of failover.

## Rejected without building

- **Sending the policy to the server.** Replies could be smaller, but could not be shared between
  askers, and servers would learn whom a member avoids.
- **Verifying only the segments of the picked paths.** With a narrow set nearly all are picked for
  some destination, and the combiner would have to take unverified segments.
- **Polling for better paths.** Every 5 minutes, as SCION does, 100,000 routes make over 300
  lookups a second. Hosts ask hourly, before expiry, and while they are short of paths.
