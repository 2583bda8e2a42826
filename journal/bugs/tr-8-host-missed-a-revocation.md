# TR-8: A host that was away or started late missed a revocation

- **Found by** an independent model tester.
- **Showed as** a revoked host's payments accepted for 24 s after an outage, and in 6 of 12 starts with one replica hung.
- **Cause.** The news waited in TCP's back-off. And sessions opened whether or not the host had heard a replica.
- **Fix.** A connection whose packets go unacknowledged for 2 s is replaced. Hellos and welcomes wait until a replica has
  sent all it holds, or all have been tried. A replica says so only once it has caught up with its siblings.
- **Not chosen.** Replacing any connection that is silent after a call. Starved replicas would get a storm of subscriptions.
- **Cost.** If all replicas hang, the first new session waits about 1.1 s, once. Open sessions never wait.
- **Tests.** `a_hung_replica_is_passed_over_and_only_a_whole_feed_counts`, `with_every_replica_down_it_waits_once`, and `tests/system/revocation/test_reaches_a_host_back_from_an_outage.py` and `tests/system/revocation/test_starting_host_refuses_a_revoked_one.py`.
