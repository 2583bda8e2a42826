# FO-30: A message waited for its knock although the network had become too slow for one

- **Found by** tracing the slowest messages of `bad-day.yaml` at full size, for [KN-1](kn-1-8-9-several-faults.md).
- **Showed as** payments of 700 to 1,018 ms when all replicas restart, 47 s into the run. Round trips then grow from 200 to 500 ms within a second.
  In three runs, nearly all of the slowest had waited for a knock.
- **Cause.** Whether the second has room for a knock was decided once, by the round trips of before. The knock was then repeated
  on other paths, as each was reported down, and the message followed only its answer.
- **Fix.** The same rule is asked again while the knock is out. Silence alone changes no round trip, so a receiver that has stopped is still found out.
- **Cost.** If a network slows down within a second of a knock to a receiver that has gone, the message ends unknown, as it would have a moment later.
- **Test.** `quiet_flows_deliver_within_a_second_while_the_network_slows_down`.
