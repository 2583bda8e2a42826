# TR-3: Revocations did not cross peering links

- **Found by** an independent model tester.
- **Showed as** a revoked host paying a peer, while its member was cut off from the core.
- **Cause.** No connection ran over a peering link.
- **Fix.** They are dialled, one every 2 s, and carry [what is urgent](kn-2-new-keys-collapse.md#what-had-become-worse).
- **Not chosen.** Dialling only while cut off. Two halves of a parted network can each reach a core.
- **Cost.** Two connections for each peering link.
- **Test.** `tests/system/revocation/test_crosses_a_peering_link.py`.
