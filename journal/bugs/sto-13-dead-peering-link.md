# STO-13: A dead peering link stayed in answers

- **Found by** an independent model tester.
- **Showed as** (a) gRPC answers that list it long after it was signed down; (b) paths over it while the replicas of
  both its ends were stalled.
- **Cause.** (a) Entries list every peering link, up or not, and stock clients get no link states. (b) Servers judge the
  links between hops, and a peering link joins two answers.
- **Fix.** (b) An answer to a host names the members on it that have no fresh report, and the host makes no new path
  over a link between two of them. (a) A path needs the link in an up and a down segment, so a stock client's up
  segments are signed again without it, on demand, by each member from the one that lists it down to the client's own (`beacon/trim.rs`). Stored
  segments and hosts are untouched. After the link's return the client gets a newer signature, since its database keeps the newest.
- **Failed attempt.** Leaving such links out of all entries caused [STO-25 and STO-26](sto-25-returned-peering-link.md), and was undone.
- **Test.** `a_peering_link_whose_ends_both_fell_silent_makes_no_new_path`; the simulator's `peering.rs`; `tests/system/lookups/test_grpc_answers_lack_a_dead_peering_link.py`, which failed without the fix.
- **Cost.** While such a link is down, one gRPC lookup in 10 s waits some 50 ms for each member above, and each signs its entries again. A member
  with peering links on its up segments makes one more call to its replica for each batch of such lookups.
- **A link that nobody can sign away** stayed in paths: while a member between had no running replica or ran an earlier release, and the segment was
  the client's last; or while the replicas of both ends were silent. The down segments that meet the served up segments at such a link are now
  left out, and the answer is partial. Leaving out the last up segment would have cost the client every destination, and not just those behind the link.
  Those may have no path meanwhile, and down answers that list peers take one more call to the replica.
  Tests: `a_down_segment_is_left_out_only_while_…`, `a_peering_link_whose_ends_are_both_silent_is_not_in_both_halves`.
