# STO-30: A replica that restarted alone kept a live link revoked, and heard of no revocation

- **Found by** a developer, on a lead from an independent model tester.
- **Showed as** (a) a repaired link that stayed out, and new roots that never arrived, at a replica that started while
  its siblings were dead; (b) a final, false "no path exists" behind a replica without a majority.
- **Cause.** (a) Only a replica that had caught up watched links or dialled anybody. (b) A lone replica reported its
  member's record as current although it listed a link that the routers called up, and that the replica might not take back.
- **Fix.** (a) After 3 s without a majority it watches the links as a [lone survivor](sto-22-lone-survivor.md) does, may
  take back once what it finds listed, and asks its neighbours for trust news. (b) It sends no report then, so answers are partial.
- **Not chosen.** Letting it speak in full. Its disk may be old, and it could withdraw saved segments that it has lost.
- **Cost.** A digest a second to each neighbour while it is alone.
- **Test.** `a_replica_that_restarts_alone_takes_back_a_repaired_link`, `new_roots_reach_a_replica_that_has_restarted_alone`
  and `a_lone_replica_does_not_vouch_for_a_down_that_it_cannot_take_back`.
