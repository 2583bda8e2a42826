# A sender whose delay has a bound

## The problem

The sender at 16f9847 had 4,400 lines and 123 constants: seven ways to sense congestion, five to assign
blame and six reasons to probe, each feeding the others. No bound followed from it, and each fix moved
the failures to other seeds. One busy session lost half its messages at a cut, and a path that grew
300 ms longer was taken for a full one. [failover.md](failover.md), [blame.md](blame.md),
[slowness.md](slowness.md) and [several-failures.md](several-failures.md) describe that sender.

The new one (c014955) keeps three jobs apart. This entry is about when to resend and where;
[congestion.md](congestion.md) is about how much.

## The design

- **The unit is the remote host,** not the route. With one ladder for each network, a dead host would
  have moved the flows to its healthy neighbours. Paths are still shared by network and policy.
- **One packet counter for each peer.** A nonce only has to be new to its session, so all sessions draw
  from one counter, and a receipt's number indexes one log. That leaves one timer for each peer.
- **No RACK timer.** With a margin of 30 ms on round trips of 100 and more it would gain little. Only
  its rule is kept: a loss counts against links once the peer has answered something later.
- **A proof belongs to a path.** 72 answers in a row clear all its links. Counting for each link was
  rejected on paper: an innocent link that is only ever probed beside the guilty one is never cleared.

## What the seeds found

`Tangle` is two or three hostile links within a second, with no notices, on round trips of up to
500 ms. The rows are cumulative, on seeds that we traced, so they overstate the gain. Counts this small
are noisy, and most changes were not measured alone.

| Change | Broke | Worst delay, p99 |
| --- | --- | --- |
| The ladder as designed; a path's risk is its overlap with lost paths | 6 of 300 | 737 ms |
| A path's own record outweighs overlap; losses explain each other; two rivals are probed | 1 of 300, 3 of 400 | 731, 815 |
| A late answer withdraws even a confirmed loss; a relapse starts on rung 2 | 3 of 800 | 792 |
| Small packets that passed before do not end a search for large ones | 3 of 800 | 756 |
| Only lost messages bar links; batching no longer starves a window | 2 of 1,200 | 763 |
| A second path in every cover; tighter timers | 1 of 1,000 | 692 |

Wrong guesses:

- **Summing the overlap with every lost path.** After rung 2 the one sound path overlapped with forty lost
  ones, and cost more than the lossy path that the flow was on.
- **Letting links that explain little go unbarred.** It gained nothing, and in `Routers` seed 5292 one
  dead link explained another away. That was a diagnosis on which the promise depended.
- **Taking a path with one older loss when time is short.** It fixed nothing. The cause was that a search
  went back to the lossy path before its cover could answer.
- **Holding messages from rung 2.** On a path that had only grown 300 ms longer they would have taken
  515 ms, so small ones keep going for a second.

The simulator's check of the bound found one real fault (`Routers` seed 277): a search waited for an
answer on a path whose packets it was itself holding back from their timeout.

## What real machines found

The simulator has few false timeouts. On 85 virtual machines at 2,000,000 messages a second, the first
version collapsed in its first second: a timeout moved the peer, every other path crossed twice as many
machines, and the longer queues made more timeouts. All runs are of 14 s, one each, on different sets.

| Sender | Traffic | Outcome |
| --- | --- | --- |
| Every timeout moves the peer (f51178d) | 57 rising to 111 Gbit/s; 5.3 million probes | 754,000 refused |
| False timeouts lengthen RTOs, and the peer stays with no copy | 53 to 67 | Longest delay 1.9 and 4.5 s: a real loss cost two long RTOs |
| It stays, with one copy; a silent path gets 200 ms at most; half the budgets; covers are spread | 57 to 66; a fifth of the probes | Longest 1.4 and 1.5 s |

Capping every RTO at 200 ms over the lasting delay, and not only a silent path's, collapsed the simulated
overload: 7,580 resends, and 56% of the line. Answers that keep coming are what tells a queue from a cut.

On one machine, the slowest messages of `rough-peak.yaml` (1,058 ms) had all gone again on one path only,
because it shared nothing with the lost one, and had met a second burst there. A cover now has two paths at least.

**Past capacity** (255 cores, two runs each) that was not enough, since the losses were real: 45 and 52% were
delivered, with 4 to 6 million unknown, where the old sender had delivered 95 to 100%. What tells overload
from failure is that second tries fail too, towards many peers. With that rule (9c3111e) 76 and 78% were
delivered, with 10,000 to 12,000 unknown. The load still swings with a period of 4 s while a quarter of the
CPU is idle, so this remains worse than the old sender. In the simulator's overload the rule takes the
packets sent from 125,000 to 32,000, and the unknown from 1,164 to none. Growing slowly for 8 s after a back-off,
and not for one, then took its deliveries from 14,500 to 18,000. That has not been tried on real machines.

## Old against new

Seeds from 300,000, on which neither was tuned. The new sender is a30d3c9, and must also meet the bound.

| Trial | Seeds | Broke, old | Broke, new | Worst delay, median and p99: old | New |
| --- | --- | --- | --- | --- | --- |
| `Tangle` | 1,500 | 8 | 4 | 151, 612 ms | 137, 693 ms |
| `Routers` | 800 | 15 | 3 | 211, 601 ms | 195, 642 ms |
| `Tangle` | 20,000 | | 73 | | 132, 679 ms |
| `Routers` | 20,000 | | 14 | | 191, 630 ms |

So it breaks less often, and its tail is a little slower. In 23,000 seeds of `tessa lab simulate` promise 4
never broke. The gain is in the cases that the old sender could not do at all: a heavy flow across a cut
(174 ms, from 5 s), a hostile border (543 ms, from 5 s) and a longer way (nothing refused, from half).

## What it costs

It is no shorter: 4,700 lines with its comments, and 59 named constants. It sends more probes, since a
path is proven by packets and not by inference. With 1% loss on every link, half of the peers sit on their
second path, where the old sender kept 95% on the first. A busy flow is no longer moved by another's
loss, so each peer pays for one timeout of its own.
