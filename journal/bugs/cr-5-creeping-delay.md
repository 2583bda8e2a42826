# CR-5: A carrier whose delay grew slowly stopped a member's lookups

- **Found by** a model tester.
- **Showed as** no lookup answered once the delay was 2 s, beside a sound second carrier. The same delay at once was left.
- **Cause.** Patience is twice the measured round trip, so it grew with the delay.
- **Fix.** A route whose round trip is 1 s over its announced one is left like a stuck one. The measure falls only slowly after a move, so the next route is blamed only if it rises.
- **Not chosen.** To have QUIC measure anew also resets its window, which would flood a thin line.
- **Tests.** `tests/system/replicas/test_replica_leaves_a_carrier_that_grows_slow.py`, `a_route_whose_delay_creeps_up_is_left_for_good`.
