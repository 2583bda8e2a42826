# Which leases to keep, and how long to wait for a probe

**Problem.** A message to a host that has been quiet for 3 s waits for a liveness probe, so that it can end as "not sent" if that host has crashed. That has two costs.
The slowest messages of a peak are in its first second, where every lease has lapsed. And [keeping leases](the-tail.md) made a quarter of `trunk-stampede`'s packets, whose flows send once in 10 s.

**No rule removes both for free.** A message that arrives after one trip has left whole. If its receiver is dead, only the receiver could have said that it does not have it.
So a quiet flow needs standing evidence, or three trips, or may end unknown. Evidence was already kept for a host, and not for a flow.

| Option | |
| --- | --- |
| No probe before a message to a far peer | It removes both costs. But a busy host's first message to any far host that has crashed would end unknown, and so would one after a lost goodbye. Not taken: `patches/shedding-switches.patch` has it as switch 10 |
| A router or replica testifies that a host has gone | A carrier can repeat a packet after its delivery, so the word must say since when. That needs hosts that stop when their replicas do |
| Each peer earns its own renewals | In the 10 s before a cut the sparsest flow at 500,000 a second has eight messages. That is too few to tell it from `trunk-stampede`'s: by estimate, 200 to 1,000 messages a second would wait |
| **Count all of a host's peers together** | Chosen. One message pays for a far peer's renewal only if two thirds of the peers have had a message within a lease. Otherwise sixteen do |
| **End the wait when the way grows slow** | Chosen, see below |

## The census

A model drew each workload's flows, and took every peer as far. The rates are for the whole network in a steady state.

| | Peers with a message in 3 s, at the median host; the extremes | Renewals; waiting messages a second, as before | With a majority | With two thirds | Never more than one in sixteen |
| --- | --- | --- | --- | --- | --- |
| `trunk-stampede` | 48%; 19 to 64 | 32,800; 660 | 18,400; 3,800 | **3,700; 7,300** | 3,700; 7,300 |
| `peak-cut` at 250,000 | 91%; 77 to 95 | 13,500; 0 | The same | The same | 11,300; 790 |
| At 500,000 | 98%; 94 to 100 | 5,800; 0 | The same | The same | 5,800; 3 |
| At 1,000,000 | 100% | 1,300; 0 | The same | The same | The same |

At full size, in one run of `trunk-stampede` each, probes fell from 812,000 to 507,000. It refused none, and broke promise 4 154 times, against 194.
[The test that was proposed](storms-cures.md), one probe for ten messages, cannot be met: the waiting messages' own probes are more.

The first version counted any number of peers, and a hard `Tangle` seed broke. Among nine peers the count says nothing and renewals cost nothing, so up to 15 quiet ones now pass.

## The wait

All of that run's slowest messages had waited for a probe: 546 of their 1,058 ms. The probe had left on a quick path, and then the storm filled the machine.
A message that came a moment later would not have waited, since a probe there costs the failover's second.

So a host looks at its awaited probes every 25 ms, for half a second each, and **a message waits only while a new one would.** It judges the path that the probe took, whose estimate only other peers' acks
and the batching wait can raise. A dead peer's silence cannot. Judging the peer's present path would be wrong: a search for a dead peer moves to ever longer ones.
A timeout would be too late, because the RTO grows with the same evidence. [An earlier rule](the-tail.md) for this was deleted when busy hosts kept all their leases.

In the test, a message arrives in under 500 ms where its probe alone takes 720. **Its gain at full size is not shown.** The run that alternated it with no such rule and with no probes lost up to 11 cores to other tenants.
