# When more than one thing fails

[failover.md](failover.md) assumed one bad link. The peak workload cuts two or three at once, a dead
router takes a dozen, and a machine takes routers and hosts of many members.

## Where the milliseconds went

A message that is furthest into the link when it is cut has waited longest. It needs the way to the
link's far end, the silence before the router's notice, the notice's way back, and the spare path.
That is up to three one-way trips and the silence. Full size, 50,000 messages a second, 07ee752:

| Step | Slowest messages |
| --- | --- |
| Due until the cut | Up to 60 ms |
| The cut until the resend, notice included | 105 to 120 ms |
| The spare path | 75 to 125 ms |
| **A spare that crossed another cut link** | 60 to 120 ms more |

That run cut six links. Of the slowest messages that we read, those of 310 to 380 ms had that last row, but for
one that waited for a lookup. We had suspected deferred blame and the back-off of notices. What changed
(27e581c):

- **Copies that share nothing with each other.** The cover avoided each part of the *lost* path, which
  after a notice is pointless: the sender knows the culprit. What it does not know is what else has
  failed. Three copies now leave no link and no transit network common to all.
- **Doubt after twice the longest recent silence**, from 38 ms. The cut links' longest silence had been
  13 to 16 ms, and they waited 70 to 90. With a floor of 45 ms, 24 s at 250,000 a second had no false doubt,
  but for three as a paused router woke.
- **A toll per link.** Announced latency leaves out routers, which in the lab add as much again as a short
  link. Each host measures the toll and adds it to its prices.
- **Patience fell too slowly.** It began at 100 ms and lost 0.015% a receipt, so a quiet host never
  reached its 40 ms within a run. It now falls with time.

Full size, seed 1, one run each, while compilers shared the machine. The changes were not measured
one by one.

| Code | Rate | Longest batching wait | Cut | Busiest router paused | 30% hostile loss |
| --- | --- | --- | --- | --- | --- |
| 07ee752 | 50,000 | 8 ms, growing under load | 286 ms; 2,477 with six links | 290 ms | |
| Just before 27e581c | 250,000 | the same | 253, 244 ms | 292 ms | |
| 27e581c | 500,000 | held at 8 ms | 214 ms | | 439 ms, two links |
| e598c3b | 500,000 | held at 11 ms | 220 ms | | 345 ms |
| b1ba40c | 50,000 | as the nodes chose | 206 and 197 ms, four and five links | 203 ms | |

Sending the longest flows twice all the time would remove the wait for them. It was not built: the 2% that
may be resent would cover few flows, and the target is met without it.

## The flow that came back after 1,257 ms

We suspected a doubt that cleared without proof. There was such a hole, since a late receipt from before
a notice could erase the notice, and it is closed. But the simulator reproduces the symptom without it:
two links are cut, a flow escapes the first, and a second later a false timeout sends a resend over the
other, of which its host has never heard. The checker counts all links of an event as one. That run cut
several links too, so this is the likely cause; its logs were not kept.

The checker stays as it is. From half a second after a failure, a flow now keeps to paths that have
worked since, and so does a first resend.

## Two hostile links, and a machine

`cargo run --release -p tessa-endpoint --example trials -- SEEDS` plays one hostile link, two, or a
machine (a receiver, and half the links of two cores), with no notices and no link states.

| Code | Seeds of each | One link broke | Two links | A machine | Worst delay with one link, median and most |
| --- | --- | --- | --- | --- | --- |
| 07ee752 | 3,000 | 0 | 31 | 173 | 168, 663 ms |
| e598c3b | 4,000 | 0 | 8 | 1 | 114, 378 ms |
| ea63824, and again b1ba40c | 12,000 | 0 | 0 | 1 | 114, 418 ms |

For the first row, any resent message that had crossed a link counted as a loss on it. With several
faults that blames the wrong link, so later rows count only losses that no other fault explains. When
that rule changed, the count on 2,500 seeds did not. Seed 1296 of the machine is the one left: a flow is
on a dead link 1,091 ms after its first loss there.

- **A dead peer convicted sound links**, and flows left those for dead ones. Links are now blamed only
  once a later packet has reached the same peer.
- **The only router took all the blame.** It lies on every lost path, so two faults convicted it, and it
  then explained every further loss. We tuned thresholds three times before printing the chances showed
  this. A part on every path of a route now takes a fifth of its share (ea63824).
- **Resends went round in circles**, between the same two dead links, while the way out was 80 ms longer.
  The cost of a shared part now grows with the square of the copies lost on it (86fe348).

## A machine at full size

Three core routers, a sixteenth of the members' first routers and some hosts were paused at 500,000
a second. With 27e581c the reaction saturated the machine: delivery fell to 210,000 a second, and 131,944
checks broke. Each message to a dead host cost up to 13 packets, and false notices caused wide lookups:
hosts made 16,608. With one piece at a time to a silent peer, and a budget for wide lookups (e598c3b),
delivery stayed at about 455,000, which is all but the dead hosts' share, and 124 checks broke.

**That is still a miss.** The flows that we traced had no cached path left, and waited up to 6 s. In a
further run at 250,000 a second, without the paused hosts, with a larger budget and on a saturated machine, 630
broke, and a wide lookup took a median of 8 s. So asking afterwards is no substitute for having the path.
Lookups now return a segment over each link into the destination, and wide ones may come from caches.
The scenario has not been run since.

## A router comes back

On the bad day's seed 2, flows stayed on a link that lost half their packets for up to 1.2 s. That fault begins
a second after a paused router resumes. Each of its links was then acquitted, which counted as a false alarm, so
hosts took the network for noisy and wanted several losses before they would suspect anything. Since `55c0282`
a conviction that stood for 1.2 s counts as a real outage. On a quiet machine that event went from 1,090 ms
to 750, one run each, so the cause is likely and not proven. It is not the whole cause: on `0b789ee` one
flow of seed 3 still took 1,024 ms.

We also tried blaming every loss by the age of 700 ms. On paths with round trips of 400 ms amid scattered loss
a message then took 1,120 ms, so that was dropped.

## Returning to a lossy link

In the small bad day of the tests, flows went back to a link with 30% one-way loss 1.3 to 1.7 s after their first
loss, while a second link swallowed large packets. It happened in 3 or 4 of 6 runs on each of three commits up to
`55c0282`. We guessed that an answered probe made a suspect path count as proven. Requiring no doubted part there did
not help: 11 of 14 runs broke. The cause lay in the running chances themselves, and [blame.md](blame.md) replaces them.
