# One order over a peer's paths

## The problem

The [first ladder](sender.md) (de849a6) kept its bound, but *where* to send had gathered special cases again: five places
could move a peer, and two overload modes overlapped. Three measurements showed what that cost.

- **Peers never went home.** A peer kept the path that its hello had taken unless another was an eighth faster. In a calm
  full-size network 29% of the flows between domains sat on a path 5 to 20 ms slower than the fastest, one way.
- **A timeout was dear.** At 800,000 messages a second on one machine, over 35% of the hosts' time went into choosing
  paths again, and the lookups that timeouts caused took the replicas from 2 cores to 8.
- **`bad-day.yaml` broke promise 4:** one flow used a lossy link 1,061 ms after its first loss. The bar on a link was only checked when
  spares were picked, 700 ms after the loss, and spares then lived for 300 ms.

## The design (1f31d39)

One function, `Peer::plan`, ranks the paths and takes the first. Timeouts, answers and reports only change the
evidence and ask for a plan, and a plan expires exactly when a bar begins. Evidence comes in two kinds, kept apart:

- **Safety:** a lost message makes its links suspect, and 0.7 s later barred, whatever any estimate says.
- **Preference:** each link's rate of loss is estimated from all the peer's records, by the EM algorithm of network
  tomography, in a scratch array of the host's. No hash map and no allocation is on that way.

## What the seeds found

`Tangle` is two or three hostile links with no notices; `Routers` is three dead routers, twice. Rows are cumulative, on
seeds that we traced, so they overstate the gain. None of these steps was committed by itself.

| Rule | Tangle broke | Routers broke |
| --- | --- | --- |
| Risk from overlap with lost paths, and one counter for each path | 6 of 100 | |
| Among unsound paths, cost alone decides during a search | 1 of 200 | 112 of 200 |
| A path that has failed its probe comes last | 1 of 200 | 1 of 200 |
| Tomography in place of the counter | 9 of 400 | 6 of 400 |
| Dead paths look dead; trials stop after three losses | 5 of 500 | 79 of 500 |
| A search waits for a path only until its probe is lost | 4 of 500 | 0 of 500 |
| A barred path with a bad record of its own comes last | 3 of 2,000 | |
| With the new windows, and one timeout never moves a peer to a barred path | 18 of 3,000 | |
| Half a proof lifts the bar from a path that lost nothing | 15 of 3,000 | |
| But a peer may never leave a bad path for an untested barred one | 32 of 3,000 | 0 of 3,000 |
| It may, if its own is convicted | 13 of 3,000 | |
| Four times the trial budget (not kept) | 11 of 3,000 | |

`Routers` broke each time that an estimate decided whether an answer counted, and was mended each time by a rule
that needs none. That is the brief's "delivery must never depend on a correct diagnosis", learned twice more.

Wrong guesses:

- **Going back after a false timeout, as Eifel does.** A link that delays by 1.5 s answers everything in the end.
- **Skipping the search while the peer's own window is congested.** A hostile link shrinks the window, and so
  excused itself for 500 ms (seed 101313).
- **Counting a lost copy against its links.** Copies explore poor paths, whose innocent links then barred the good one.
  But the copies of protected messages keep coming, and stayed on a cut link for 1,354 ms until they counted again.
- **Blaming the budget.** It was spent in most failing seeds, and four times as much mended next to none.
- **Convicting a link on the host's score.** It seemed to mend a test whose real fault was that a cleared link did not become suspect again.

## What real machines found

The simulator has no shared capacity to speak of, so it cannot show what follows. All runs are single, of 14 s, at 2,000,000 messages a second on
about 120 machines of 4 cores. With every peer at home, 55 to 59 Gbit/s cross between machines; a detour crosses twice as many.

| Sender | Gbit/s: calm; across the cut |
| --- | --- |
| de849a6 | 58; 65 |
| No overload mode: moves are only limited by the budget | Never calm: up to 102 |
| A peer stays while timeouts are false, and always returns home | 65; 92 |
| And no copies after a notice | 69; 76 |
| And fewer copies, no host-wide blame, staying from the third false timeout, no bar after a cut | 59; 65 |

We had hoped that a budget alone would replace both overload modes. But a host's burst of 1,400 is many times its peers, so within a
second half of all traffic was on detours. One mode came back. At the cut, the links had carried 5 Gbit/s, and the copies of 10,000
peers, 32 packets each on two long paths, added 40. The design keeps the bar after a cut, which promise 4 needs, and four copied packets.

## Old against new

On fresh seeds 1f31d39 was no better than the ladder it replaced: 31 of 6,000 `Tangle` runs broke, against 24. Two faults showed in those traces. The answers to a wide
search were ignored if the lossy path had answered first, and a path could be convicted only once it was barred. Mending both (4f0a735) gave 12 to 16 on the same seeds.
These are of 19,596 further seeds, on which neither was tuned:

| Trial | de849a6 broke | 4f0a735 broke |
| --- | --- | --- |
| `Tangle` | 72 | 62 |
| `Routers` | 15 | 8, of which 7 missed only the simulator's bound, by 45 ms at most |

So against several hostile links it is about as good, and the target of none is missed. The gain is on real machines ([stolen-machines.md](stolen-machines.md)).

**Staying put broke promise 4 outright.** With the rule that had calmed 120 machines, `bad-day.yaml` had 16 to 19 flows on each of three seeds stay on a lossy link for up to 6 s.
A host with three false timeouts kept its path whatever the bar said. No simulated test had false timeouts and a hostile link together. The bar now comes first (3d7f1f4).
That left 8, 9 and 8 flows, where de849a6 had one, and two more rules brought it back to one. **`bad-day.yaml` still breaks.**

| Step | `bad-day.yaml`, seeds 1 to 3 | Three hostile faults in turn, one run on a shared machine |
| --- | --- | --- |
| The bar comes first (3d7f1f4) | 8, 9, 8 flows | |
| A false timeout is taken back only once probes have checked the path; the bar begins at 0.7 s (9bb0c0f) | 5, 5, 5 | |
| A suspect path is never sound (f4770c6) | 1, 1, 1: for 1.5 to 1.9 s, each on the link that spoils hop fields. The lossy one is left in time | 10, and 7 in a second run. None in the first fault |
| Where every path is suspect, those of older losses come first (5578d67, taken out) | Not run | 1 |
| And the links that other peers blame most count as new (never committed) | Not run | 5 |

The traces show one cause. A flow of a message every second or two loses one, and every link of that path becomes suspect. Its host's budget for trials is spent, so the innocent
links stay so. At the next fault the flow has no path without a suspect, the estimate has two or three packets to go on, and it picks the hostile link.
Preferring older suspects helps there, but where all links lose a little the latest loss is often an innocent link's, and
`a_lossy_link_stands_out_from_loss_on_all_sides` then kept a flow on a link that lost half for 2.4 s. The order of losses is no evidence.
What is left to try is to clear links for the host as a whole, from all its peers' answers, so that a sparse flow needs no trial of its own.

## What it costs

**It is no shorter:** 4,630 lines with comments, as before, and 49 named constants in place of 59, with some unnamed factors
in the cost of a path. The aim of 2,000 lines was missed a second time. Sessions, handshakes, routes and the log of packets alone
take 2,000. The order has nine ranks, and each was added for a traced seed; a better estimator would need fewer.
Rules that are left to chance remain: with two or three links that each lose 20 to 30%, a few packets cannot tell which is which.
