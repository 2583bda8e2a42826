# GW-89: A gateway blames its own outage on a healthy link

- **Showed as** an alarm for a minute, after the gateway's machine had been cut off for 3.5 s. Release 0.3 raised none.
- **Cause.** A search that no path has answered takes its losses back when it ends. But the packets that it had parked went overdue just after that, and were blamed. On a path that the
  peer did not go on using, nothing cleared them. And a search whose messages ran out first never ended.
- **Fix.** A packet is excused by when it left, and a search that falls asleep takes its losses back too. Without the first, 4 of the test's 12 cases fail, and without the second 1.
  Besides, a link that would raise an alarm goes on trial even if no message misses it. That was not measured alone.
- **Found on the way.** The fix made `peers_are_paid_again_over_ways_that_have_grown_by_more_than_a_second` fail, which had passed by luck: with 30 to 49 peers in place of 40, 6 cases of 20 failed without the fix and 4 with it.
  Paths accept a longer link one by one, so its guess saw 1.3 s and 0 in turn, took that for a queue, and starved the rest. It now goes on seeing the whole delay while another path still reports it, and all 20 pass.
  Doing so for good refused 47 payments of 1,000 on a lone lossy line. Telling paths apart by time alone left one case of the 20.
- **Tests.** `tests/system/failover/test_own_outage_is_not_blamed_on_a_link.py`, `a_hosts_own_outage_leaves_no_link_blamed`.
