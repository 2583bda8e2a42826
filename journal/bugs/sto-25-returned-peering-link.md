# STO-25, STO-26: A peering link that returned was not taken up again

- **Found by** an independent model tester.
- **Showed as** a route that never learnt of the link, and a final, false "the policy forbids every path" while the
  destination's replicas were dead.
- **Cause.** The first fix of [STO-13](sto-13-dead-peering-link.md) took the link out of the segments. Nothing marked
  those as lacking anything, and only their owner could put it back.
  A second cause was older: a route looked again after a link's return only if one between the hops of its segments
  had been down.
- **Fix.** That fix was undone, and a peering link between the two ends counts too.
- **Test.** `a_route_that_was_made_while_a_peering_link_was_down_takes_it_up`, `tests/system/failover/test_flow_returns_to_a_repaired_peering_link.py` and `sto26`.
  `neither_a_dead_link_nor_a_new_speaker_has_anything_signed_again` cuts a
  peering link again.
