# STO-75, STO-78: Two gRPC answers around a signer's pause met at a dead peering link

- **Found by** independent model testers: STO-75 on real processes, and STO-78 as a lead, which the simulator then showed.
- **Showed as** an up segment that listed the link, marked partial, and moments later whole down segments that listed it too.
- **Causes.** STO-75: the 4 s for a takeover ran on while nobody asked, so a question that was given up used them up for the next client.
  STO-78: down segments were judged against the up segments of that moment, and a signer's return changes those at once.
- **Fix.** Only time in which clients ask counts. A replica remembers for 4 s the dead links that it has served, and leaves out the down segments that meet them.
- **Not chosen.** Starting the 4 s anew after each break would keep a client that asks every few seconds busy for as long as the signer is away.
  A longer memory would leave clients with no path at all to the networks behind the link, when one that works can be had.
- **Cost.** After a signer's return, those networks stay out of a stock client's answers for up to 4 s more.
- **Left.** A client can still join answers that are further apart, or from two replicas. That is its own cache, as for any link that is cut after its lookup.
  Only refusing it its last up segment, and so every destination, would prevent that.
- **Tests.** `a_question_that_was_given_up_does_not_use_up_the_time_for_a_takeover`, `answers_on_either_side_of_a_signers_return_do_not_meet_at_a_dead_link`.
  `sto_78_answers_that_are_far_apart_do_not_meet_at_a_dead_link` is expected to fail.

## The second fix: withhold the segment

Each rule above narrowed the time in which two answers could meet, and STO-82 was a hole between two of them. Only never serving the link in an up segment closes it.

- **Fix.** An up segment without its copy is withheld, even the last. The client is then told busy, since it sees no partial mark and would believe an empty answer.
- **Deleted.** The 4 s for a takeover and their accounting of breaks, the memory of served links, and the down segments' wait for the up segments' copies. Down segments are left out only where both ends of a link are silent.
  That ends STO-55's and STO-82's special cases. STO-76 ends with them: 0.2 is no peer of this release, so the simulator's fault for it is gone.
- **Cost.** While a member on a stock client's only up segment has no running replica, and a peering link that it or one above it lists is dead, the client gets no path anywhere. Hosts are not affected.
- **Left.** A client that kept an up segment from before the link was signed down can still join it, as it can use any link that was cut after its lookup.
- **Tests.** `a_segment_that_cannot_be_signed_again_is_withheld_even_if_it_is_the_last` and `no_replica_serves_a_dead_link_in_an_up_segment_while_its_signer_is_away_or_after`, which failed without the fix.
  They replace seven that described the old rules, three of them expected failures.

## The third fix: the down segment too

- **Fix.** A down segment that meets one of the member's up segments at a dead link is signed again as well, or withheld. The request is the same, and goes through the cores to the segment's last member.
  So only a client that has kept both halves can join them, as with any link that is cut after its lookup.
- **Not chosen.** To have that member register a copy at every such cut. A dead router would set off hundreds of signatures, for clients that may not exist.
- **Cost.** While the link is dead, one such lookup in 10 s waits a round trip to the destination. The client has no path there at all while a signer has no replica, or the destination or a core between runs an earlier build.
- **Tests.** `new_down_segments_do_not_meet_a_kept_up_segment_at_a_dead_link` was the expected failure. The two after it are new, and `test_grpc_answers_lack_a_dead_peering_link.py` now allows the link in neither half. All failed without the fix.
- **XE-4.** A model tester confirmed that cost on real processes, and found nothing else. The fix stays, since a refusal is allowed and a dead link is not. `a_down_segment_that_nobody_signs_again_is_withheld_…` shows it.
