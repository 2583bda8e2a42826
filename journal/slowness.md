# Telling a slow network from a broken one

## The problem

Near capacity a short slowdown became a collapse. Receipts came late, hosts resent on several paths,
doubted every link of the late ones, moved all their flows to longer paths, and asked for more. On
separate machines the bytes between them tripled within a second at the same offered rate.

## What differs

After a cut, the receipts that come are on time. In a slow network they come late. And after a cut,
losses end once flows have moved; in a full one they go on wherever the flows go.

| Reaction | Before | Now |
| --- | --- | --- |
| Patience | Rose 5% a late receipt, to 200 ms | Keeps half as much again as the latest receipts. A timer that fires looks at it again |
| Blame | After a second timeout | Also needs a later packet to have reached the peer, which in a slow network comes after the original |
| Scattered loss | Each loss put a whole path in doubt, for 60 probes a link | Once eight routes have unexplained losses, they are the background, and a link must stand out from it |
| A slow path | Flows moved to unmeasured ones, which looked fast | Those are assumed as slow as the rest, until a probe shows otherwise |
| Pricing | Every packet of a displaced flow priced its paths, and a resend made a lane of each | A flat table, and the choice holds for a second |
| The host's limit | Halved four times a second | Set to the rate that gets through, times a round trip with 200 ms of queue |

Halving went on for as long as its feedback took, and so overshot: after one collapse at full size, hosts
refused half their messages while 11 cores were idle.

## Measured

The built-in topology on two cores, at 60,000 messages a second, with 360,000 for 1 s and later for 7 s.
Seeds 1 to 4, old and new at the same time. Routers and batching changed between the two as well, so the
gain in delivery is not the endpoint's alone.

| | 07ee752 | 86fe348 |
| --- | --- | --- |
| Timeouts | 222,000 to 248,000 | 9,600 to 12,600 |
| Messages resent | 105,000 to 126,000 | 6,000 to 7,400 |
| Delivered a second, in the overload's last 5 s | 81,000 to 111,000 | 100,000 to 158,000 |
| Longest delay of the 1 s burst | 3.7 to 5.0 s | 2.2 to 2.6 s |
| Back under 200 ms after the long overload | 1.9 to 3.9 s | 1.1 to 4.2 s |
| Outcome unknown | 0 to 2 | 0, 0, 0 and 11,122 |

Recovery is no quicker. Where we looked, the slowest messages were submitted 1.8 to 4.5 s late, by hosts that
were themselves starved; one that is submitted after 4.5 s has half a second left, and so ends unknown.
Refusals begin 1.3 to 1.6 s into the overload.

In the simulator, where only a link is slow, twice the capacity delivers 97% of it with no resend, and the
first refusal comes after 1.03 s. A second at half speed costs 77 resends and no refusal. Refusing sooner
would refuse in such a dip.

## Wrong guesses

- **Queues of 200 ms mean overload.** A link that adds 200 ms looks the same, but does not get quicker
  when the host sends less, so the limit spiralled down. The threshold is 270 ms, a resend that wins counts
  against overload, and probes look for a quicker path.
- **Losses where nothing is suspected are the background.** Within a quarter of a second something is
  convicted on every path, and explains the rest. A suspect now explains only what was sent before flows
  could leave it.
- **Count those losses by the packet.** One busy flow on two hostile links then looked like a full
  network, and stayed on them. Each route counts once a second.
- **Amid such loss, resend on the same path.** Not if that uses up the second: a message took 1,161 ms on
  the bad day. A piece older than 350 ms gets all its copies.

With 1% loss on every link, the simulated host still takes about 2.5 s to settle on its fast paths.

## Packets and cache lines

A message costs 2.1 packets, and we found no way to lower that. The receipt and the acknowledgement
already share one, and 200,000 flows among 512 hosts leave next to nothing to put together.

What is left is cold memory. Submissions now start in batches, whose sessions, lanes and paths are
fetched side by side, and a cancelled timer no longer reads its session (8dcfbb7). Its gain is not measured: the one
comparison that we tried overloaded both sides.
Batching also delayed a first lookup until the host's next timer, since the driver collected requests
only before it flushed. That is mended.
