# UP-11: A neighbour's restart left a router spinning, and blind to dead links

- **Found by** a model tester, who restarted routers under a load that had opened lanes.
- **Showed as** a whole core for each thread that had had a lane, for ever. Of 8 links that died later, 2 or 3 were never declared down.
- **Cause.** A lane's session was judged but never aged, so once it fell silent its deadline stayed in the past. The thread planned to wake at that time,
  took the difference for a stall of its own, and so excused the silence of the lane and of every link that it read.
- **Fix.** Lanes' sessions are aged. And time from before a wait began is never a stall, so another such deadline would cost a core but blind nothing.
- **Tests.** The lanes' simulator never looked at deadlines. It now asserts after every round that the next lies in the future, which failed three of its five tests.
  The endpoints' simulator asserts the same of routers. A host there may ask for more rounds at once, but not for ten in which it reads and sends nothing. A first limit of two failed a dozen tests, in which the host went on within a few rounds.
  On real processes: `tests/system/router/test_neighbours_restart_under_load_leaves_it_idle_and_watchful.py`.
- **Cost.** None.
