# STO-37: A repaired link stayed unused while the sender's core had no replica

- **Found by** an independent model tester.
- **Showed as** "not sent" for all of 32 s, with `/health` ok. Killing the sender's replicas too cured it. It was a gap in the fix of KN-14.
- **Cause.** A host made inquiries only if it heard no replica. Its own answered, but link states reach a member only from its cores and neighbours.
- **Fix.** A host cannot know whether its replicas hear news, so it inquires whenever no other path gets through. And a member
  none of whose cores answers asks for link states along the ways that it has for trust news. That covers a link in
  the middle, with dead cores on both sides. A core that was reached along such a way no longer counts as one of its own.
- **Cost.** Up to 16 packets a second cross links that are signed down, from any host with a peer that it cannot reach.
- **Test.** `tests/system/failover/test_repaired_link_is_used_behind_a_dead_core.py`, and `a_links_return_reaches_a_member_none_of_whose_cores_has_a_replica`.
