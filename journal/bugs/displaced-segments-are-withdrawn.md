# A saved segment is withdrawn when a better one takes its place (open)

- **Found by** a model, comparing the brief with the manual. The brief keeps a segment until it expires or is revoked, and the manual counts this as a revocation.
- **Cause.** A member keeps its share of the best routes, and withdraws the rest: 15% of all at a cold start, and after each repair those that stood in meanwhile. Paths that hosts have made of them go on working.
- **Tried:** [keeping them](../patches/keep-displaced-segments.patch) until they expire, and turning new routes down at 64 in a pool, or spares at 80. The test below then holds, as do all but two of the simulator's others.
  Those two count segments: after one cut and repair a member holds 40 and not 32, and after new keys it holds fewer than before.
- **Why that is not in.** It is not whole: a segment under a replaced key is still withdrawn in its grace, since otherwise every answer would say for hours that more may come.
  And each cut grows stores and offers for up to 6 hours, towards 64 for each origin. The full-size workloads already fail for want of processors, and were not run with it.
- **Test.** `known_issue_a_saved_segment_stays_when_a_better_one_takes_its_place`.
