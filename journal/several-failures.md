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

## Searching every path

The audit kept finding messages 1 to 4 s late under three paused routers, and could not see whether a cached path was left.
So we logged every packet and every route's paths in real labs: the audit's topologies, 400 messages a second, and every
12 s three core routers paused or four core links cut. On 022150e, in 84 episodes, 44 flows took over 1 s. **18 had a sound
cached path**, which breaks promise 4; 26 had none.

| Cause | What changed (abd7d9f) |
| --- | --- |
| An idle link sends no notice for 1.3 s. Three rounds of three or four copies missed the one or two sound paths of 32, and then the session took the peer for slow | Once a resend is lost, every path gets one probe, and what waits goes on the first to answer. New paths are probed as they come |
| A notice was refuted only by a probe, and only links that flows miss are probed. So a repaired spare stood condemned for good, and cost more than a link cut just now | A signed "up" ends the doubt |
| Late resends put spare copies on links known to be cut. This may be the flow that returned after 1,241 ms on many machines; a test shows the symptom, but we had no trace of that run | Removed: the probes test those links |
| A piece lost three times on the way to a sound path shrank the window to 16 KiB. All 6 late messages in 2,000 `Tangle` trials had this | Only losses on the flow's own path count, unless the host is slow |
| One stall made five receipts overdue, which cost a sound path more than a hostile one: 7 of the 12 returns in those trials | A path that answered within 450 ms stays a refuge |
| A link that delays made a host wait as long on all routes, and four routes behind it counted as a full network | Prompt routes wait 150 ms at most; queues behind one link hold up no path round it |

We had blamed patience and batching waits for most of `Tangle`'s breaks. The window and the stall mattered more.

`Routers` is a new trial: three routers of a denser tangle die, twice over. Seeds that we had not tuned on, at 5eb6fee's
endpoint and at 72ad773:

| Trial | Seeds | Stayed on a link | Late | Refused or unknown | Worst delay of the rest, p99 |
| --- | --- | --- | --- | --- | --- |
| `Routers` | 600 | 10, then 9 | 168, then 0 | 6, then 0 | 923, then 628 ms |
| `Tangle` | 8,000 | 51, then 29 | 15, then 8 | 4, then 2 | 577, then 555 ms |
| `OneLink`, `TwoLinks`, `Machine` | 1,200 each | 0 | 0 | 0 | 260, 289, 289 ms; then 260, 286, 289 |

A trial counts under its first break, so the old `Routers` hides returns behind late messages.

Real labs, on a machine with other work. Flows over 1 s:

| Runs | Episodes | Before | After |
| --- | --- | --- | --- |
| The traced seeds, with the first version of the search; flows with a cached path, and with none | 84, then 56 | 18 and 26 | 0 and 11 |
| Four new seeds, traced, one after the other | 48 | 65 and 42 | 20 and 34 (0ad11b2); 46 and 45 (72ad773) |
| Four more, untraced, old and new side by side; both kinds together | 48 | 23, in 11 episodes | 8, in 3 |

The second row is mostly starvation: flows that no fault touched left their hosts a second late, in several labs at once.

A single cut at a quarter of full size, 60,000 or 70,000 messages a second on eight full cores of that machine, nine pairs: the
worst delay was 169 to 493 ms before (median 228) and 175 to 374 after (median 275). **The new code was slower in seven pairs.**
The runs also differ by other commits, and the slowest messages that we read had arrived by their first resend, which the
search does not touch. `OneLink` gives the same figures on both. So we suspect noise, but these runs do not show it.

What failed:

- **Voiding a search's answer when its path comes under doubt** (0ad11b2). The search's own losses raise those doubts. Only a notice voids it now.
- **Never leaving a path that works for an untested one in doubt.** `Routers` went from 4 breaks in 400 to 1, but `Tangle` from
  15 in 2,500 to 27, since a lossy link works too. Two narrower forms gained little. These were local patches, as was
  ignoring doubts older than 2 s, which gained nothing.

What is left:

- In 13 of `Tangle`'s 29 returns, the flow had lost nothing there: a receipt was late. In `Routers`, doubts from the earlier
  failure send a flow from a working path to an untested one.
- Blame can settle on sound links while a lossy one earns credit on path after path (`TwoLinks`, seed 8001972; before too).
- A path measured during a stall keeps that round trip until it is used again, and a resend on it waits up to 250 ms longer.
- A route with no path left names only noticed or convicted links as suspects, so on idle links the paths made at once may cross the same dead ones.
