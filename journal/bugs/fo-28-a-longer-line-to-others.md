# FO-28: A longer line to one member delayed the failover of a flow to another

- **Found by** an independent model tester.
- **Showed as** payments of 2.1 s, when a router failed 1.4 s after the only way to 20 other receivers had grown by 400 ms each way.
- **Cause.** Every late answer added to all of the host's RTOs, and enough of them kept all its peers on their paths.
  The fix of [KN-10](kn-10-false-timeouts.md) spared only answers that a faster path had beaten.
- **Fix.** That holds only for paths that leave by the same link as a late packet, and not for one whose own answers keep coming in time.
  A search goes by the path on which it began, or it would be held up as soon as it tried the longer line.
- **Later.** That missed a quiet flow that shares its first link with the late packets, and a slow member that both uplinks reach. A peer is now spared if it
  has a way round whatever the late packets have in common ([KN-1](kn-1-8-9-several-faults.md#a-link-that-delays-many-flows)).
- **Tests.** `a_longer_line_to_others_does_not_delay_a_failover`, `a_longer_line_to_others_does_not_hold_up_a_search_that_tries_it`,
  `a_longer_line_that_every_uplink_leads_to_does_not_delay_a_failover`.
