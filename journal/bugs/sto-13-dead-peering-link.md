# STO-13: A dead peering link stayed in answers

- **Found by** an independent model tester.
- **Showed as** (a) gRPC answers that listed it long after it was signed down; (b) paths over it while the replicas of
  both its ends were stalled.
- **Cause.** (a) Entries listed every peering link, up or not. (b) Servers judge the links between hops, and a peering
  link joins two answers.
- **Fix.** (a) A member leaves out of its entries the peering links that it lists as down. (b) An answer to a host names
  the members on it that have no fresh report, and the host makes no new path over a link between two of them. While the
  replicas of both ends are stalled, a stock client can still be offered the link: nobody can sign the segments again,
  and withholding them would take its other paths too.
- **Cost.** When a peering link fails or returns, every network below its ends signs again. So the test that nothing is
  signed again for a dead link no longer cuts a peering link.
- **Test.** `a_dead_peering_link_leaves_the_segments_and_returns_to_them` and
  `a_peering_link_whose_ends_both_fell_silent_makes_no_new_path`.
