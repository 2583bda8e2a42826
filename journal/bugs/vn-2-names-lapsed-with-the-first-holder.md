# VN-2: One member's dead replicas stopped all payments by name to its domain (fixed for two root holders)

- **Found by** a model tester of the fresh word. It was a regression against 4f7809c1.
- **Showed as** 507 from 5 s after the first of two root holders lost most of its replicas, with every link up.
- **Cause.** The first could confirm a move alone at any time, so nobody else could speak for it.
- **Fix.** It does so only while its routers find all links to the second down, and the second speaks for both while one stays up. [The design](../standing-in.md) has the options.
- **Tests.** `tests/system/names/test_names_outlast_the_replicas_of_a_root_holder.py`, and for safety `test_second_root_holder_stands_in_for_no_former_owner.py`.
- **Cost.** While the second's replicas are down and a link to it is up, no BIC moves or is withdrawn. First gifts go on. Across a partition a move takes 5 s longer.
- **Left.** A domain with one root holder, or two without a direct link. `test_names_outlast_the_replicas_of_the_only_root_holder.py` is expected to fail.
- **Why that stays.** To a payer, the only holder's dead replicas look like ones that are cut off from their routers and confirm a move. So either its names lapse, or its moves need a second member's consent. A second root holder with a link is that member. 4f7809c1 did neither, and paid former owners ([CP-4](cp-4-cut-off-replica.md)).
