# Placing a lab on many machines

## The problem
Machines share no disk and take no commands, so everything is settled in the plan: who runs where,
and which link is "the busiest". Traffic is uneven, and between small virtual machines a datagram
and its bytes cost several times what they cost on loopback.

## Placement
Each flow is routed over the topology, which gives the messages a second between every two processes.
A price per datagram and per message, higher between machines, turns that into a load. The prices are
estimates from a bare relay, so **the figures below compare placements under the model; they are not
measured loads.** They are for the peak workload at 2,000,000 messages a second, in cores, as
mean / busiest machine, with the share of hops that cross between machines.

| Placement | 32 machines | 128 | 1,000 |
| --- | --- | --- | --- |
| In turn, node by node | 7.71 / 10.80, 98% | 1.95 / 4.28, 100% | 0.25 / 2.03, 100% |
| Heaviest first, onto the least loaded | 7.67 / 7.80, 98% | 1.95 / 1.96, 100% | 0.25 / 1.90, 100% |
| Moves that lower the sum of cubes | 5.46 / 5.68, 51% | 1.50 / 2.08, 63% | 0.24 / 1.90, 93% |
| The same with sixth powers | 5.60 / 5.86, 55% | 1.56 / 1.90, 68% | not tried |
| **Cubes, then tenth powers** | 5.46 / 5.54, 51% | 1.50 / 2.08, 63% | 0.24 / 1.90, 93% |

The first two were throwaway variants of a few lines, and were not committed. A network's routers,
and its replicas, are kept apart in all but the first. That costs crossings: a packet that changes
routers within a member always leaves its machine.

We expected a higher power to be better throughout. It evens the load but gathers neighbours less
well, and at 32 machines the gathering is worth more. At 128 the chosen search stops 9% above the
floor; single moves do not get it further. The floor of 1.90 is the busiest router on its own, which
no placement can split.

### What real machines showed
The first plan for 74 machines of 3 cores priced a message between machines at 20 µs, to balance
bytes. Under that price a replica weighed next to nothing, and the search used replicas to fill gaps:
one machine got 94 and others none. Nine machines had under 7% idle while the one with the busiest
router had 78%; of those nine, the two that we looked into held 94 and 63 replicas. The model had
shown an even load. Replicas are now spread first, 14 to 18 a machine, and stay; and the prices are
about twice those behind the table above. See many-machines.md.

## Which link is the busiest
The forecast deals the flows among four copies of the topology, each with up to 3 ms of noise on every
link, to stand for endpoints that spread over nearly as fast paths. It named the same three busiest
core links, in the same order, as a measured run at 50,000 messages a second.

At first it promised 15,169 senders for those three where 10,098 were measured, and would have cut
too few links for `min_endpoints: 8000`. We blamed the spreading. The cause was simpler: at that
rate most flows send nothing in the 5 s that count. With each flow counted by its chance of sending,
the forecast is 10,179. A plan still aims 10% high.
