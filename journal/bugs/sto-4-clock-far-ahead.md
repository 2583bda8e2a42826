# STO-4: A clock more than 337.5 s ahead passed for right, and saved segments were deleted

- **Found by** an independent model tester.
- **Showed as** a core that deleted its down segments with no alarm, after its three replicas restarted 7 hours ahead.
- **Cause.** Routers refused the replicas' own calls as from the future, so no neighbour's clock was read, and the
  siblings' agreement counted as confirmation. Certificates were dropped even by a clock that nobody had confirmed.
- **Fix.** Clocks are read on the neighbours' calls too. A member with links deletes segments and certificates only
  while more neighbours agree than do not. The simulator now refuses such calls as routers do.
- **Cost.** A member that reaches no neighbour keeps expired records until it does.
- **Test.** `replicas_that_share_a_clock_too_wrong_to_call_anybody_delete_nothing`, 12 hours and 30 days ahead. At 30
  days no caller's certificate seems valid, so no clock is read: nothing is deleted, but the alarms are about
  certificates.
