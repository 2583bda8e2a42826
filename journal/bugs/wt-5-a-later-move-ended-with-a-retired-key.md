# WT-5: Revoking a retired key undid a move that was made under the next

- **Found by** an independent model tester of [the fix for AD-5](ad-5-key-retired-before-its-revocation.md), which caused it. No release has it.
- **Showed as** a service's former address paid, with no thief.
- **Cause.** A list that adopted one service from a replica's folder inherited that key, and ended whole. The replicas then went back to the list of the last export.
- **First fix.** Such a list marks the services that its publisher has said, and how many of its keys that word rests on. The replicas sign that part again.
- **What that left.** A move with no marks and no endorsement still went back to the last export: one by an earlier build, or from a replica's folder. The wrong rule was that an ended list is a thief's, so that the one before it holds.
  It *may* be a thief's.
- **Second fix.** Where an ended list differs from the one that the replicas fall back on, neither counts. What is left is marked as a remnant and dated 1 ns later than its source,
  so a replica that missed the move cannot override it with the whole. Replicas that know different moves each take theirs out.
- **Not chosen.** To do so only for lists of an earlier build. An operator at a replica's folder is just as indistinguishable from that folder's thief.
- **Third fix.** A replica that was down from before the move until after the revocation signed the list that it knew. Reading its siblings did not help, since nobody passes on an ended list.
  Siblings now tell each other the date of the last list that they have seen. A replica signs no list from before a revocation until it has read one replica of every majority, and none knows a later list.
  The one that does signs the remnant. `test_replica_that_missed_a_move_lists_no_former_address.py` failed before.
  This costs a replica that starts alone, of three, all its member's services after a revocation, until a sibling is back.
- **Left.** Replicas of an earlier build tell no date, and sign as before.
- **Cost.** A service that a thief has moved no longer comes back by itself: it leads nowhere, with an alarm, until it is published again.
- **Test.** `test_ending_a_retired_key_undoes_no_move_under_the_next.py` and `test_revocation_brings_back_no_address_from_the_last_export.py`, which failed before.
  `test_thiefs_services_end_although_its_key_was_retired_first.py` and `names_outlast_the_runbooks_and_a_thiefs_do_not` asked for the old rule. They now ask that the service leads nowhere, and is back once published.
