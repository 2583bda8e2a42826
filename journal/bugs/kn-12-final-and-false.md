# KN-12: "No path" could be final and false

- **Found by** the project's own records.
- **Showed as** a final refusal on one core's answer of useless segments, or before a detour that took over 6 s.
- **Cause.** Only an empty answer was put to a second core. And a refusal by policy was not watched.
- **Fix.** The question that precedes a final refusal ([STO-11](sto-11-stale-cache-final.md)) is marked, and every
  server on its way asks two cores where it would ask one. A refusal ends as soon as a late detour is saved. And none is
  final while a member on the up or down segments has no fresh report, since a beacon may be stuck there.
- **Left.** A beacon that is stuck at a member which is on no usable segment. Nothing tells that from a member that is cut off.
- **Cost.** A new field in questions, which 0.2 skips. While such a member's replicas are down, a message that the policy
  forbids waits out its timeout.
- **Test.** `one_cores_useless_segments_do_not_make_a_refusal_final` and
  `no_refusal_is_final_while_a_member_on_the_way_has_no_replica_to_take_a_beacon`.
