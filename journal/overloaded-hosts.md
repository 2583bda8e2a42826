# A host that is behind starts a payment only for one that has arrived

**Problem.** With [a limit for each queue](limits.md), a full-size lab on one machine still collapsed. When 300,000 messages a second leapt to 1.2 million, with a cut,
it delivered 130,000 a second, left 358,643 unknown, and had not recovered 6 s after the load fell.

**How I knew why.** A profile of that run, on 32 cores without AVX-512:

| Seconds after the leap | What happened |
| --- | --- |
| 0 to 2 | 36,000 refused of 2.4 million. Page faults took 3.5 of the hosts' cores, since a fresh page costs that virtual machine about 20 µs |
| 2 to 8 | Mean delays of 3 s. Routers starved too, so sound links were reported down: 310,001 messages found no permitted path |
| From 8 | Comparing paths took 4 cores, and replicas 10 for their usual 4 |

So the dear comparisons were a late symptom. The cause was that nothing bound: each pair may have 128 KiB in flight, and at full size a pair has two or three messages.
The trials' 36 hosts have too few peers to show that. One slow host with 200 does (`tests/engine/behind.rs`).

**The rule.** A window for the whole host, kept as credit that arrivals earn. What has no credit waits in a lobby, before it has a session or a timer.

## Options

One full-size run with eleven leaps of 8 s, each under another variant of a draft (`patches/first-lobby.patch`). The machine gets faster over the first four leaps, as its memory
is backed, so the rows are in the order of the run. Delivered is in thousands a second, from second 2 of each leap.

| The wait that counts; its aim, ms | Delivered | Mean; longest delay, ms | Timeouts, thousands a second |
| --- | --- | --- | --- |
| No credit (the run above) | 130 | 2,700; 5,900 | |
| Own socket and receiver's; 75. First leap | 582 | 310; 5,089 | 17 |
| The same again | 706 | 273; 2,093 | 6 |
| Own socket alone; 35 | 679 | 370; 5,356 | 23 |
| All delay beyond the way's; 75 | 736 | 263; 2,388 | 3 |
| **Own and receiver's; 40** | **826** | **230; 1,315** | 1 |
| Own alone; 20 | 780 | 274; 1,996 | 2 |
| Own and receiver's; 130 | 824 | 312; 4,416 | 10 |
| Own and receiver's; 75, without the 300 ms that all other rows add to timers | 781 | 267; 3,089 | 8 |
| Own and receiver's; 75, with a cut | 784 | 271; 2,065 | 7 |

In the same run a leap to 600,000 had none refused, and one to 780,000 had 3. That machine had been thought to tip at 500,000.

- **The aim is 50 ms.** A short queue costs nothing, since other hosts use the time that one leaves.
- **All delay** does as well, but a full line would then hold back flows that avoid it. For the same reason a receiver's wait counts only up to twice the aim, and only while the host itself is behind.
- **Longer timers** gain nothing once the queues are short, and would slow failover. They are kept only while the lobby is full, for the onset.

## What else it took

| Change | Without it | With it |
| --- | --- | --- |
| Each message received earns half a payment | A flooded host delivered 253 of its own 2,000 | Over 1,800 |
| The rest of a message of up to 64 KiB needs no room in flight | The slowest messages were statements that got a packet a round trip, for 5 s | |
| Four of a flow leave together, and the debt is bounded (not measured apart) | Twelve slow hosts, whose cost is by the packet, still took 524 ms a second after the load fell | 15 ms |
| A start counts against both kinds of credit, when it is admitted and not when it leaves | The two added up, and what waited at a peer was free. A quarter of the network on 6 busy cores delivered 26,000 to 114,000 a second, with 56,106 unknown in twelve leaps | 144,000 to 193,000; none in nine |
| Everything goes while the host has time to spare, as seen at each turn and not by receipts alone. A receiver's stall that drains by itself is no lag | A host that was stopped for 150 ms of each 250, or 400 of 700, refused up to two thirds on round trips of 120 to 160 ms. All answers came during its stops | None |

## As it stands

The draft's figures were not reached again. One run each at full size, on a slow machine whose processors waited 74 s for their host. That build had all but the last row above, and
refused only after 1 s:

| In this order, each with a cut | Delivered a second | Unknown | Off the link, ms | Normal again |
| --- | --- | --- | --- | --- |
| 300,000 leaps to 1.2 million | 229,000 | 6,952 | 3,553 | Not in 6 s |
| 1 million from the start | 770,000 | 6,134 | 1,166 | |
| 300,000 leaps to 2.1 million | 381,000 | 32 | 3,645 | 2 s |

**So the target is missed on a cold machine.** In the first run the onset still brought 77,000 timeouts a second, and replicas went from 4 cores to 11 before the cut, and stayed there. What they do then is not traced;
a profile of the collapse has a third in signatures. Since then the lobby refuses after 500 ms and lengthens timers by 250, as the draft did. **That has run only on a quarter:** 60,000 leaping to 300,000 delivered
144,000 a second (54,000 with no lobby), left none unknown (6,801), was off the link in 359 ms (2,022), and was normal within 1 s (3).

## Wrong guesses

- **A smaller allowance for each pair.** On a quarter of the network, a 32nd delivered 124,000 a second with delays of up to 4.6 s, and the whole 163,000 with 1.8 s. Waiting at a peer is dear, and a sparse pair is never refused.
- **Assuming of all receivers what most have said** was not needed. On a shared machine a host's own socket says the same, and cannot lie.
