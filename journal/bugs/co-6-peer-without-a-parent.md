# CO-6: A final "no path" for a peer that has lost its parents

- **Found by** a model tester.
- **Showed as** that refusal at new hosts, while a running gateway paid the same peer over a peering link.
- **Cause.** Servers withhold a segment with any dead link, although its lower part could be used. The host took the empty set for proof.
- **Fix.** An answer names the members on those lower parts, and their peers over links that are up. If the other end is among them, or has a segment through one, the refusal is not final.
- **Not chosen.** To serve the cut segment would deliver the payment, but no answer may hold a revoked link. One flag for all askers would make strangers wait out their timeout too.
- **Cost.** One more field in answers, empty while no link is down. A server of an earlier release does not pass it on.
- **Tests.** `tests/system/lookups/test_peer_without_a_parent_is_not_called_absent.py`, `a_member_without_a_way_to_a_core_is_absent_only_for_those_with_no_way_to_it`.

## The second fix: pay it

- **Fix.** Such a route has its way [signed on request](../ways-on-request.md), which needs no core. For the map, a speaker also takes the lists of its neighbours that have lost a link, and hands them to its siblings.
- **Cost.** The host fetches the map, also where that turns out not to help.
- **Tests.** Both of the above now demand a path. The system test failed without the fix.
- **Left.** The payer's member must be a neighbour of the payee: `known_issue_a_new_route_reaches_a_member_without_a_core_that_is_no_neighbour`. Members would have to pass others' lists on, and a core takes only a member's own.
