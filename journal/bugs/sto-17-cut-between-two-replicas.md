# STO-17: One cut between two replicas of a core stopped all lookups

- **Found by** an independent model tester.
- **Showed as** busy lookups for as long as the cut lasted, though each replica had a majority and its routers.
- **Cause.** Reports passed only directly between siblings, and only the speaker answered for all of them.
- **Fix.** A replica that gets no answer from one sibling marks its questions, and the others then ask in its place. The
  mark is not passed on, so the asking ends with the lookups.
- **Cost.** A new field, which 0.2 skips. Relayed reports are up to 0.43 s older.
- **Test.** `reports_go_round_a_cut_between_two_replicas_of_a_core`, for a cut to a standby and for one that leaves two
  speakers.
