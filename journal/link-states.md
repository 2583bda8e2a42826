# Link states, and why a server may trust them

## One record per member

The starting design signs a record per interface. We sign one per member, listing what is down. The
set is then bounded by the number of members, a dead router is one record at its owner, and a member's
whole state has one number, which is what a freshness report needs. We did not build the other.

It has a price that we did not foresee: a record says "up" of everything that it omits. The simulator
found three ways to sign that wrongly.

| The speaker | Signed | Now |
| --- | --- | --- |
| Came back from a pause, and remembered a dead router's last report | The router's links up | "Up" counts for 1.4 s |
| Came back from isolation, and a neighbour answered before the routers did | Healthy links down | After a loss of contact, every router gets its full time again |
| Had been isolated, missed a revocation, and had good news about another link | The revoked link up, with a greater number | Good news waits while any link is unsure; bad news waits 0.3 s, then takes the unsure links along |

Numbers start from the time in milliseconds. With plain counting, a replica that missed a record
reuses its number, and a report cannot say which of the two it means.

## Freshness

Without the rule, 8 of 1,000 simulated runs served a link that had been dead for over 5 s. The 5 s
are spent as 1.5 s for detection, 3.3 s of report age and 0.1 s for which lookup reuses a verdict.

A report is pushed, so it has no question to be dated from. The core hands out a reading of its own
monotonic clock, and the member dates reports against that. Signed wall-clock times would be simpler,
but 2 s of allowed skew leave no room.

At first every core asked every other directly, for the slack. That was the dearest thing that an idle
network did; [cost-of-freshness.md](cost-of-freshness.md) has what replaced it. Nothing is asked while
there are no lookups.

`cargo run --release -p tessa-lab --example replica_faults TOPOLOGY` simulates 420 members under 200
lookups a second (04c176f):

| Phase | Messages about links a second | Outcome |
| --- | --- | --- |
| Calm | 3,900 to 5,100 (0.8 to 1 MB) | Every answer complete; slowest 0.15 s, or 0.4 s in the first second |
| One domain's speakers killed and another's isolated; two more lose or pause a replica | Up to 12,500 | 6 of about 1,000 answers partial; slowest 2.9 s |
| All 1,260 replicas restart after 5 s | 28,000 | The 1,000 waiting lookups end within a second, 854 as partial; from 2 s on all are complete |

So a takeover across a whole domain can leave a few healthy links without a fresh report for under a
second. Those answers say that they are partial, and are not cached as complete.

In the first version of that run, 53 answers were partial, and we blamed a stall on all lookups
waiting for dead cores. Letting a core's answer stand until patience with the next runs out helped
in one of the two bad seconds only. The other is simply the dead speakers' own domain. Lookup changed
between the two runs as well, so the fall to 6 is not ours alone.

## A patient router broke the budget

The 1.5 s for detection were the router's plain detection time. Later a stalled router was given up to
1.5 s of grace, and its stall was not counted at all, so it could say "up" 2.9 s after a cut, or later
still. No run caught it, since the other end's revocation normally arrives first.

| Option | Verdict |
| --- | --- |
| Budget for 2.9 s | Leaves 2 s for reports, which a calm network nearly uses up, and a long stall still breaks it |
| Have the router say when it last heard each link | A member's report is as old as its oldest link, so every ordinary cut would age both ends by 1.4 s twice over |
| Say "unknown" from the plain detection time on (`830ce14`) | Chosen. The state existed for starting routers: it vouches for nothing and revokes nothing |

Two more holes came with it. Keepalives that waited in a socket through a stall counted as heard when
they were read; they now date from the stall's start. And after a cut in one direction, the end that
still hears depends on the other's patience, so that one tells it by a BFD diagnostic.

If that router froze before it had said so, the other started counting only then; see [E8](bugs/e8-second-failure.md).

## Why reports are not signed

A signature says who spoke, and the question is when. A signed wall-clock time is only good to 2 s
either way, which is more than the budget has. A signed nonce would be exact, but needs a signature
from each member for each server that asks. And neither stops a member from vouching for its own dead
link. We worked out what a lie buys instead: it can only keep a dead link in answers while the signed
"down" is kept away too, and endpoints leave such a link within a second regardless.

One thing was cheap to close. A core could name 65,536 made-up members, fill the table and keep real ones
out. Reports now count only for members with a certificate.

## Not adding load to a slow machine

At full size a starved machine turned one cut into 1,600 link states.

- Floods were 5 ms apart; they now start at 100 ms and double to 400 ms. A record from a parent is not
  sent back up.
- Every replica synced its log 2 s after a record, all at once. That is now spread over 4 to 12 s.
- A router that missed two asks had its links probed, which meant handshakes on its peering links, and
  after 1.5 s they were revoked. It now gets 2 s and 3 s, and asks that we send late are not counted.
  Waiting is safe, because the member vouches for nothing meanwhile.

We made these together with changes in other parts, and did not measure each alone.

## Damping held down the only link

Seeds 54150 and 89054 ended with two neighbouring cores that had no segment from each other, 12 s
after the last repair. Both runs had changed keys, so we suspected the rollover. The traces showed no
beacon wanted or refused: one end still listed the link as down. It had failed seven times and was
serving a hold of 16 s. The way around left the domain and re-entered it, which no path may. So damping,
which is there to spare the network, had parted two members whose link worked.

| Option | Why not |
| --- | --- |
| Give the check longer | The outage is real, and up to 32 s long |
| Beacon over a held link | Segments would exist and the check would pass, but lookups would still leave them out |
| Shorten every hold | A link with a good alternative would again flood a link state every few seconds |

Now a hold ends after 2 s if the member has no usable segment without the link. A parent cannot know
that of its child, and link states reach it slowly, so it takes the child's call over the link as the
sign that the child's hold is over. A needed link that keeps flapping costs about one link state a
second. A link that has an alternative is damped as before.

## Limits

A stock router does not report, so its links count as up while the neighbour's replicas answer across
them. If those are unreachable for 1.5 s, the link is revoked although it works.
