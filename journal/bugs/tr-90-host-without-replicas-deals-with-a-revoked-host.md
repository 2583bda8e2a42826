# TR-90: With its replicas down, a gateway accepted a host that had been revoked 30 s before

- **Found by** an independent model tester.
- **Showed as** a new session and an acknowledged payment from the revoked host. The gateway's alarm said that revocations are missed.
- **Cause.** A host heard of trust from its own member's replicas alone.
- **Fix.** [News from other members](../news-from-other-members.md).
- **Test.** `tests/system/revocation/test_reaches_a_host_without_replicas.py`, which fails on 0.3, and `sim/tests/elsewhere.rs`.
