# The re-signing storm: spreading refreshes

## The problem

All beacons of a cold start are born in the same second. Refreshed at a fixed age, they would all be
signed again in one second too: about 115,000 signatures for 420 networks, every lifetime.

## First: a random age per beacon

Each core refreshes each link's beacon between 40% and 70% of its life. That looked sufficient: 951
beacons over 108 minutes. But each is the start of many segments, which all followed within a second,
and the fewer the cores, the coarser the lumps.

## Then: every hop takes its share of the slack

After a routine refresh, each network waits for a part of the time until its copy would be overdue
(cb2b104). Changes of keys or links must not wait, and a receiver cannot tell them from a refresh, so
the origin marks a routine one with an odd SegID.

| Simulated | Busiest minute after the first hour | Of the cold start's signatures |
| --- | --- | --- |
| Random age only: 105 networks, 16 hours | 796 | 6.5% |
| Random age only: 420 networks, 4 hours at 20 times the speed | 3,069 | 2.3% |
| With shares: 420 networks, 24 hours at 10 times the speed | 1,579 | 1.2% |

The last is 0.83% of the 190,538 signatures that a lifetime takes on average; the goal was 2%. No
member lacked an up, down or core segment at any time. "Speed" divides the lifetime and the minute
alike, since an hour of 420 idle networks takes minutes to simulate. A run at true speed agreed for
the 14 hours that it got through (1,366 at most). The 105 networks were not run again.

## What went wrong

With 10 s lifetimes, a test on a busy machine lost one acknowledgement. The likely cause,
read from the code: hosts asked for new segments
at 72% to 78% of the time from the last signature to the expiry, but drop a path 2 s before its
expiry. That left them 0.1 to 0.7 s, and the waits above moved the last signature later still. They
now count from the origin's signature to the end of serving, as beaconing does, which leaves 1.5 s.
Lifetimes so short still assume a machine that keeps up: before this change, eight such labs run at
once on an overloaded one saw a tenth of their refreshes arrive after the expiry.
