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

## Rejected without building

- **Sending the policy to the server.** Replies could be smaller, but could not be shared between
  askers, and servers would learn whom a member avoids.
- **Verifying only the segments of the picked paths.** With a narrow set nearly all are picked for
  some destination, and the combiner would have to take unverified segments.
- **Polling for better paths.** Every 5 minutes, as SCION does, 100,000 routes make over 300
  lookups a second. Hosts ask hourly, before expiry, and while they are short of paths.
