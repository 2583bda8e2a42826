# A newcomer's tools, and a second reading of NAT

A model that had written none of it used the operator's and planner's tools by the manual, and read [NAT](nat.md) and [the map's server](live-map.md).
The machine was overloaded throughout, so no delay here is a measure of the product.

## The jobs

| Job | On 4 to 66 members | On 420 |
| --- | --- | --- |
| `doctor` names a link with 2% loss | After 18 s and 30 s, with its direction, as 2.0% and 2.1% | Named on a lab that was not ready, between about 70 and 95 s, as 3.2% |
| `TessaLinkLossy`, in Prometheus | Fired, in both labs | Not done |
| `paths --probe` | Named the right paths. Its first use missed the loss on both; 13 further ones found it | Not done |
| A host's log | Both lines across a cut. None at 2% loss, although 153 of 300 payments went another way | Not done |
| `what-if` | As the manual has it. It also explained 313 refusals that a cut from the map had caused in a run | 0.6 s, and 1.2 s with a failure |
| The map, by `up --ui` and `run --ui`, in Chromium | Picked two members, cut a link, saw the move | Not done |
| `compare` | Three runs of each, and one of each. It marked nothing, as the scatter was wide | Not done |
| Progress | As described | Silent from 15 s to 337 s |

**The full topology did not come up.** It had eight cores that others were using, and after 337 s 1,047 of 1,260 replicas were not ready. Those jobs need a quiet machine.

The manual did not say where a lab's metrics are, how to get the log's lines, that slight loss gives none, or that runs show their progress. Nor did it say that a report
leaves out the faults that are played from the map. It does now. The packaged manual had 20 dead links; the package now names those files in words.

## What broke

**Fourteen IP addresses and one key, with no grant, shut every new host out.** Each address could take half of what was free, so 4,096, 2,048 and so on filled the table.
One IPv6 subnet would do. The table now follows the rule of all others: when it is full, the largest holder gives way, by the bytes of the address.

| Option | Against |
| --- | --- |
| Evict from the single address that has most | Many addresses of one subnet then take a branch office's bindings, which was not possible before |
| Require a grant | Routers would need chains, revocations and clocks |
| **Evict along the address's bytes** | The search is slow with many holders: a claim took 68 µs with 14, 0.54 ms with 8,192, and 1.4 ms with those in the worst shape |

At 1,000 claims a second the last would have stopped a thread, so a search is charged to the budget of checks.
By design, whoever reaches a router can still slow down claims, and send UDP through it to the member's hosts. The manual says so.

**`--bind` with the any-address of the other IP family made a host deaf,** and its alarm blamed the routers. The manual gave `0.0.0.0` for all. Either now stands for the routers' family.

**A lab's progress came from the thread that waits for its nodes,** and so stopped just when they were slow to start. It now has a thread of its own.
The first guess was that asking the replicas hung; with one of them paused, the old build went on reporting. With the keeper paused, it did not.

## What is left

- **NA-1.** After a flush, a first payment to a member took 1.14 to 1.15 s (five runs), and 0.03 to 0.14 s if it came 1.5 s later or more. A replica that was heard in the last second is
  not called before it is asked. A router's challenge could end the connections, but a firewall that keeps addresses causes none.
- **NA-2.** After the death of the router towards the first core, first payments took up to 2.33 s, with or without NAT. Those made in the next 1.5 s mostly ended together, 2 s after it or a little later.
  That suggests a replica's question which left by the dead router and waited out its patience; it was not traced. It came in four of eight networks, and not where the other router died (two).

## What held

With the kernel's NAT, every payment with a 16 KiB answer was booked once and answered within 160 ms. They went to and from another member, the own one, and a second host behind the NAT.

- Routers that reload, restart in turn, go back to 0.4, or die. They had their default threads.
- Another member's routers, replica and gateway on 0.4, and then a flush.
- A new root with no grace, a retired member key and a new grant, with flushes between.
- A group of three behind one NAT: a new outside address, the founder's death, and its return.

A host with four threads was run under an alias, but not through a NAT. No way was found to move another's binding, or to get an answer that is longer than its question.

The map's server refused a fault with no token, an empty or longer one, or one in a cookie. The token is in no file of the lab. Bad events and members got a 400 in plain text.
Members' names are parsed numbers, and the page's own scripts set only text.

## A third reading, of the rule for a full table

Another model asked how one host can take or lose another's traffic, and tried its guesses on one router's table, with no network.

| Guess | Result |
| --- | --- |
| A binding whose port changes becomes its holder's latest | It did. The oldest of 8,192 was evicted by the next newcomer, and was then told **full**. It now keeps its rank; the time that guards against replay is still renewed |
| A neighbour behind the same NAT floods the router with forged claims | At 1,000 a second, 54 of 194 honest claims got through; at 10,000, one; at 100,000, none. So one address is enough, and the manual had said three. Bindings that stand are not touched. A budget for each port would not help, since the neighbour has many |
| Many addresses in an office's own subnet fill the table | The office kept 1 of its 100 bindings. That is the rule: within a subnet, addresses are equals. Other subnets lose nothing |
| Whoever inherits a host's outside port keeps its binding, since asks are not signed | It does, and gets that host's sealed packets. The host's next claim takes it back |
| Leases that have ended count until the next sweep | By reading: for up to 10 s, a live binding can give way to them |
| A challenge is passed on to the key's holder | By reading: a claim does not name its outside address, which the host cannot know. Whoever can forge the router's datagram and read the host's can so take the binding, for 100 ms at a time. Such a party could drop the packets anyway |

No way was found for a host that is off the path, and at another outside address, to receive another's packets.
