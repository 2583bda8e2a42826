# TR-3: Revocations did not cross peering links

- **Found by** an independent model tester.
- **Showed as** a revoked host paying a peer, while its member was cut off from the core.
- **Cause.** No connection ran over a peering link.
- **Fix.** They are dialled like any other, last and within the budget.
- **Not chosen.** Dialling only while cut off. Two halves of a parted network can each reach a core.
- **Cost.** Two connections for each peering link.
- **Test.** `repro/run TR-3`.
