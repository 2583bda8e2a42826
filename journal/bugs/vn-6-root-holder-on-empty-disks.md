# VN-6: A root holder on empty disks vouched for a former owner

- **Found by** a model tester of the fresh word. 4f7809c1 does the same.
- **Showed as** 5 payments of 5 to the former owner, after a lost disk and two partitions.
- **Cause.** A member without names on disk counted as whole once it had read any other member, even a child that had missed a move. By reading, three more ways led there: one stale sibling made up for two lost disks of three, a domain's only holder had the same fault, and a file that was written before catching up counted as a kept disk at the next start.
- **Fix.** `control/src/trust/names/ground.rs` owns the rule: a member that has lost most disks reads those who would have the lost change. For a holder that is a quorum of the others, or all of them. One that is a quorum by itself also reads all its neighbours. A file says whether it is partial.
- **A neighbour that never answers,** as one on 0.3, would stop names for good. So a root's command hands over the BICs of its folder that the replicas lack, and [with `--take-over`](wn-2-any-gift-ended-the-wait.md) ends the wait.
- **Tests.** `tests/system/names/test_root_holder_on_an_empty_disk_vouches_for_no_former_owner.py` and `test_only_root_holder_that_lost_most_disks_waits_for_its_neighbours.py`.
- **A wrong first version.** A new domain looks like one that has lost its disks, so we had all holders meet before its first name. That refused the name while one of them ran 0.3 (`upgrades/test_names_pass_members_on_0_3.py`). [A quorum is now enough for a first gift.](wn-4-wn-6-telling-a-new-domain.md)
- **Cost.** After such a loss names lapse, with an alarm, while a holder or neighbour is away.
- **Left.** A move that a holder confirmed alone, and that had reached nobody when it lost its disks, is only in the folder that made it, until the next command there.
