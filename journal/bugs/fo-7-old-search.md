# FO-7: An old search slowed the next failover past 1 s

- **Found by** an independent model tester.
- **Showed as** messages taking up to 1.9 s when a link failed 10 s after an outage of their receiver.
- **Cause.** A search slept on its rung when its last message ended, and went on from there with three paths every 250
  ms.
- **Fix.** A search that has slept for a second and an RTO begins again with a probe on every path. Its message still
  waits for an answer, so that it can end as not sent.
- **Cost.** A rare message to a dead peer costs a probe on each path.
- **Test.** `a_search_that_has_slept_tries_every_path_at_once`.
