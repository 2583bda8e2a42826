# Moving waits to where they hurt least

**Problem.** On a full machine the slowest message of a calm second takes 240 ms at 500,000 a second, and that across a cut 370. Both are mostly batching waits. Two ways to spend those better were tried. **Neither pays.**

Figures are of `peak-cut`'s load at full size, on 32 quiet cores without AVX-512, with the sender of 0.4. `patches/short-paths-wait.patch` is for b9f77cd1, and `patches/wait-switches.patch` goes on top of it.

## Recovery does not wait

A notice and the resend that it draws sit out about ten waits. An express class would need a socket of its own at each node, since UDP cannot wake a sleeper for some datagrams only,
and a share for each member. Before building that, I measured what it could gain.

A cut of the busiest links makes about 16,000 resends. Over seven nodes each, that is 80 packets for every router and host within a tenth of a second. So an express class would wake all of them all the time, and
the same as shorter waits for a moment. Twenty cuts of 0.9 s at 500,000 a second, with the variants in a fixed turn:

| | The five cuts, ms | Median |
| --- | --- | --- |
| As it is | 343, 368, 369, 382, 407 | 369 |
| A node that sends, forwards or gets a notice waits a third as long for 100 ms | 396, 466, 526, 539, 541 | 526 |
| Every node does, for 200 ms from the cut | 475, 515, 560, 674, 1,582 | 560 |

**Hurrying makes it worse.** My reading is that a cut is short of processors, and routers that wake more often take them from the hosts that have the work.
A true express round would send only its own queues and cost less than these, so this is no proof. Nodes with cores of their own do not wait at all.

## Short paths wait longer

Nine in ten of the routers' 12,700 queues are sent in every round, most with a few packets. Over half of all messages cross only one or two links, and arrive long before the slowest.
So the patch keeps a thin queue for two more rounds if all its packets cross one link, and for one if two. Such packets do not count as keepalives, or the far end would doubt the link.
[An earlier form](spending-the-wait.md) was blamed for false timeouts, but never run alone.

| 800,000 a second at a fixed 24 ms, two runs | As it is, six phases | Waiting, four | Twice as long, two |
| --- | --- | --- | --- |
| Routers' sends, thousands a second | 475 to 513 | 414 to 431 | 398 to 413 |
| Routers' cores | 13.6 to 14.3 | 13.2 to 13.6 | 13.0 to 13.4 |
| Hosts' cores | 10.2 to 10.6 | 10.3 to 11.1 | 10.9 to 11.1 |
| Timeouts a second | 200 to 500 | 500 to 1,100 | 2,500 |
| Mean delay, ms | 82 to 87 | 84 to 93 | 87 to 91 |

Five cuts at 500,000 had a median of 362 ms, against 369. **Hosts spend what routers save,** on timeouts and probes: they expect every node to wait alike.
It might gain 2% of the machine if senders knew of it. It is kept as a patch.

**Wrong guess:** that a send costs 10 µs, as a fit over different waits said. One that is saved by itself gains 5 to 10.
