# STO-76: Below a parent of 0.2, a dead peering link costs a stock client every path to that parent's peer

- **Found by** an independent model tester.
- **Shows as** a partial gRPC answer with no down segment, although the path through the core is sound. With both members on one release it is served.
- **Cause.** 0.2 skips the request to sign its entry again without the link. The down segment then meets the up segment there, and [STO-13](sto-13-dead-peering-link.md) leaves it out.
- **Why it stays.** Only the two ends of the link can sign it away. To serve both segments as they are gives a path over the dead link, which is worse. To ask the far end
  takes a new exchange between members that are no neighbours, and was not tried. The changelog says to upgrade parents first.
- **Test.** `below_a_parent_of_0_2_a_dead_peering_link_leaves_a_way_to_that_peer` was expected to fail, and went with the support for 0.2.
- **Replaced** by the second fix of [STO-78](sto-75-78-answers-around-a-signers-pause.md): such a segment is now withheld.
- **Test now.** `a_dead_peering_link_of_a_member_that_never_signs_leaves_another_way_to_that_peer`. A client with no other way up has no path at all while its parent does not sign.
  It fails if down segments that meet an up segment at a dead link are simply left out.
