# STO-40: A standby that could not reach a router stopped its askers' payments

- **Found by** an independent model tester.
- **Showed as** "no path is known yet" for the hosts and members that asked one standby of a core, with every `/health` ok.
- **Cause.** A standby asked the routers only once some replica missed one, so it never found out by itself. It had its
  reports from the speaker, and its empty, partial answers counted as answers.
- **Fix.** Every replica asks the routers. One that a sibling outdoes takes no calls, as before, and now also tells hosts that it is stale.
- **Found on the way.** A replica without a majority could take back a "down" that it had missed. It counted on the neighbour to
  send the newer record, but the neighbour compares with the sibling that it has dialled. Now a comparison mends both ends.
- **Cost.** Each standby asks each router every 1.7 s.
- **Test.** `hosts_and_members_leave_a_standby_that_cannot_reach_a_router`, and
  `a_replica_that_missed_a_revocation_does_not_replace_it_with_good_news_of_another_link`.
