# Every chain everywhere, or only those that a member needs

## The problem

Every replica and host holds every member's chain. So a member's bytes and memory for trust grow in
step with the network, and at 4,200 networks trust is three quarters of what a cold start sends
([beacon-selection.md](beacon-selection.md)). We had rejected the alternative without building it.

## The alternative (eee2824, removed in ff99e2f)

TRCs and bans still go everywhere. Chains and rosters go to the cores, and to the members of their own
domain. Any other member asks a near core for a foreign chain when an answer or a link state names a
key that it lacks, and the answer waits up to 700 ms for it. From then on the member follows that
signer: it asks again after a new TRC, and near the chain's end.

It is whole as far as the simulator reaches. Hosts could not yet ask for the chain of a member that
calls them first, nor did the gRPC trust service fetch. So its figures are a lower bound.

## Figures

`cargo run --release -p tessa-lab --example beaconing -- start TOPOLOGY`, one replica per member and no
lookups. One run each; flooding is 90dda6e.

| Cold start, per member | 42 networks | 420 | 4,200 |
| --- | --- | --- | --- |
| KiB sent for trust: flooded; on need | 39; 26 | 361; 134 | 3,253; 681 |
| Trust signatures checked | 29; 24 | 155; 98 | 901; 444 |
| Memory, KiB | 330; 302 | 1,779; 1,299 | 9,680; 4,328 |
| Settled after, s | 2; 2 | 3; 3 | 7; 7 |

On need it still grows: the generator's domains get larger, and the cores hold everything.

Lookups take much of the saving back. `--example rollover -- tessaline.topo 78 1` has three replicas a
member and as many destinations as the real workload:

| 420 networks | Flooded | On need |
| --- | --- | --- |
| Members whose chains a replica holds, once its routes have paths | 420 | 223, before any caller |
| MB sent for trust until then, beside 920 for all else | 216 | 117 |
| Keys kept: all routes under the new TRC | 0.4 s | 0.4 s |
| Its MB; its signature checks | 45; 27,747 | 24; 52,560 |
| Keys replaced: all routes under the new TRC | 3.0 s | 3.05 s |
| Its MB; routes that were without a trusted path at one time | 59; 0 | 34; 1 |

The checks double because a roster is as long as its CA's register, so single chains come without one.

## The choice: flood

On need wins on bytes and memory at every size. At 420 networks that is 0.2 MiB of traffic a member at
each renewal, every day or two, and under 0.5 MiB of memory. At 4,200 it is 2.5 MiB and 5 MiB. Against that:

- **Accepting a session would need the control plane.** A host must have the caller's chain, and need
  never have looked the caller up. Today a sender with a cached path reaches a new peer while every
  path server is down. Putting the chain into the handshake would restore that, at about 1.1 KB in a
  packet that must fit 1,232 bytes.
- **The first link state of a member would wait for a core**, at the moment of a failure. And every
  signer of one ends up followed by everybody, so holdings drift towards the whole set anyway.
- **It broke three of 108 simulator tests.** With all speakers dead, a lookup that used to be whole was
  partial. A peering link behind a stock router was revoked, which we put down to its ends lacking each
  other's chain. And a lookup during a change of keys was not cut down, as its server had not heard of it.
  Each looks mendable, and each shows a part that took "everybody knows every key" for granted.
- Reports would have to count for members without a chain, which reopens the table to made-up ones
  ([link-states.md](link-states.md)).

A few MiB do not pay for new ways to fail in a network of 420. They would at ten times 4,200, where a
process would hold some 50 MiB of chains. The chain in the handshake is the step to take first then.

## Wrong guesses

- We expected fetching to slow a rollover. It did not: the question goes to a core a few milliseconds
  away, while hosts wait 300 ms and more for beaconing anyway.
- We expected a member to need a tenth of all chains. Each destination brings its providers, and it needed half.
