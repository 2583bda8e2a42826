# P-88: One late packet banned a sound control route, and pings fed themselves

- **Found by** an independent model tester, in the fixes of [STO-10](sto-10-large-packets-dropped.md) and [STO-60](sto-60-a-pause-taken-for-the-round-trip.md).
- **Showed as** a route that was left for 600 s after one packet had come 50 ms late. If the other routes dropped large packets, the next answer took 599 s.
  And at a round trip of 2.1 s an idle connection sent 2,615 packets a minute, against 4; a line of 64 kbit/s never drained.
- **Causes and fixes.**

  | Cause | Fix |
  | --- | --- |
  | A stream frame that gave nothing to read was taken for a gap, but QUIC's second copy gives nothing either | The connection looks at the offset of what waits |
  | With every route marked, the first won, and stayed | The route whose marks are oldest wins, so a wrong mark can cost a detour and no more |
  | The wait for a gap began only with a new frame. After a move from one narrow route to another, none came | It begins with any packet |
  | Each round trip over 2 s was forgotten, and the ping that followed measured another | Only a sudden one is forgotten, and the second measurement counts |

- **Not chosen.** Reading out of order into a buffer of our own. That returns flow control credit for bytes behind a gap, so a caller could fill it without bound.
  Comparing only each route's newest mark: routes that share one link tie on it for ever.
- **Wrong guess.** That the first two fixes would do. The test that moves the fault from route to route showed the third cause.
- **Cost.** It relies on quinn giving the lowest offset first, which its source does and its documentation does not promise. Every test with reordered packets would show a change.
  A peer that stalls twice within one round trip has its second stall taken for the path.
- **Test.** The five in `mesh/tests/slow.rs`, which all failed without the fixes. Now 4 or 5 idle packets a minute at any round trip up to 3 s.
