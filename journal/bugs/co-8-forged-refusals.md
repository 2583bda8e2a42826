# CO-8: A carrier's forged refusals kept a replica from its core

- **Found by** a model tester, with a carrier that answers each first packet of QUIC with a version negotiation.
- **Showed as** busy lookups for as long as the test ran, with /health ok, though another carrier was sound.
- **Cause.** Only silence put a route in doubt. A refusal needs no key, and doubted nothing.
- **Fix.** Every attempt that has not succeeded puts its route in doubt. An honest refusal so costs the best route for 10 s.
- **Test.** `tests/system/replicas/test_forged_refusals_keep_no_replica_from_its_core.py`.
