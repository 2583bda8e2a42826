# CR-1: A carrier that answered a replica's call kept it from its core

- **Found by** a model tester.
- **Showed as** "the path servers are busy" without end, beside a sound second carrier. The first handed calls to a replica of a domain of its own making.
- **Cause.** Any finished handshake counted as the call's success. Only callers had to be proven in time.
- **Fix.** A replica that waits for a member hangs up on an answerer that is not proven in 5 s. A dialled connection that ends unproven, whoever ends it, puts its route in doubt.
  Each further try gets 5 s more, since an honest member may need the connection to bring the material that proves it.
- **Cost.** Each new call past such a carrier takes 5 s.
- **Tests.** `tests/system/replicas/test_impostor_keeps_no_replica_from_its_core.py`, `a_route_is_doubted_if_whoever_answered_on_it_was_never_proven`.
