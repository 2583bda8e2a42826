# KN-14: A repaired link stayed unused while the sender's replicas were down

- **Found by** the project's own audit (seed 3001).
- **Showed as** a flow that sent nothing although its only permitted link had come back.
- **Cause.** A signed "down" never ends, and a host heard link states only from its own replicas.
- **Fix.** A host whose messages get through on no path sends the peer an inquiry
  over the paths that are signed down. The peer's host answers with the signed records that it holds.
- **Not chosen.** Taking an answered probe for "up": a drained link answers too, and so could a liar.
- **Left.** A link that the sender's own member has listed stays out, since nobody is there to sign it up.
- **Cost.** Up to 16 packets a second from such a host cross links that are signed down. Two new kinds of packet, which
  0.2 drops.
- **Test.** `tests/system/failover/test_repaired_link_is_used_without_replicas.py`.
