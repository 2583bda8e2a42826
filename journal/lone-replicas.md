# A lone replica answers

## The problem

With two of a member's three replicas dead, as after the loss of one of two data centres, a restarted host could not pay:
"not sent: the path servers are busy" after 5 s (`tests/system/replicas/test_one_of_three_is_enough_to_pay.py`). Reading a shelf demanded a round with a majority. Only saving needs one.
Segments prove themselves, and expiry, trust and links are judged at each answer. All that a lone replica cannot know is that nothing is missing.

## What each step gains

| Step | Without it | With it |
| --- | --- | --- |
| Shelves are served, marked partial | No payment | A new host pays in 0.2 s |
| A sync that is open for 0.5 s counts as no majority | Busy until the dead machines' connections end, 6 s later | An answer to the first question |
| A lone core answers `unsaved` | A registrant's first request is an empty comparison. It was never saved, so no segment was ever sent, and down segments ran out | Paths last through four lifetimes |
| A restarted survivor signs, supplies beacons and takes calls | It stayed "catching up" for ever | The same, also when every survivor has an empty disk |
| It first takes trust and its own withdrawals from other members | An old disk would serve what its member has withdrawn | They are in before its first answer |
| Hosts leave it for a replica with a majority | "Stale" used to send them there; a partial answer does not | Whole answers again |
| A new dial begins with the replica that last answered in place of a silent one | See below | |

The mark is 0.3's own bit, so its hosts take no such answer for final. Tried with 0.3's binary: it pays in 0.17 to 0.24 s, and for an
unknown member says that the servers may lack some. A registrant on 0.3 does not know `unsaved`. It is told that nothing is saved, sends all its segments,
and is told busy; they are served all the same. Its member stayed reachable for three lifetimes.

With 72 members on 6 cores and 8,000 messages a second, two replicas of every member were killed at once. All 200,134 messages arrived and every promise held.
Of 1,017 lookups, 99% had their answer within 3.3 s. That is one run.

## Calls to dead replicas

We expected the first step to meet the second everywhere. It did not where a lookup needs a new connection over a long way. Simulated milliseconds until
a new host has a path to another domain, over a round trip of 160 ms, with cold caches:

| | All alive | Only the second | Only the third |
| --- | --- | --- | --- |
| Every dial begins with the first replica | 900 | 2,030 | 2,470 |
| **It begins where the last call to that member got through** | 900 | 1,000 | 1,000 |

The last 100 ms are the host's own calls to two silent machines. The first call ever to a member that is no neighbour still pays for each dead replica.
So does a connection that was open and idle when its far end died, until the next round: a first lookup at the moment of the loss took up to 3.6 s.

A first version remembered every replica that answered. At a start the first one often refuses, so calls stayed with standbys, and three tests of
the simulator failed, one for more questions between cores. Only silence counts now.

## Not chosen

- **Waiting for every core and neighbour** before a survivor answers. They may have lost all their replicas. It waits 3 s.
- **A host always prefers the majority.** That side may reach no router, and the host would never get an answer. It tries once in 30 s.
- **A second mark, for "partial only for want of a majority".** Such sets could be cached, and a route that lacks a spare could widen its lookup 3 s sooner.
  But every place that makes a refusal final would have to know two marks.

## Limits

A lone core with an old disk serves a withdrawn down segment until its registrant next compares, 25 s at most. A restarted survivor answers no other member's host
that asks for trust news.
