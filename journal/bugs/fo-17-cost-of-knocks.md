# FO-17: Knocks doubled the load of quiet flows

- **Found by** an independent model tester.
- **Showed as** 11% refused among 1,200 quiet sessions to one host, at two thirds of a line. At full size, 200,000
  sparse flows sent 0.8 probes a message. The fix of MSG-7 had caused it.
- **Cause.** Every quiet session knocked by itself, at its message's size and with probes of its cover.
- **Fix.** An answer in any session of that host stands in for a knock, until a goodbye or a farewell. A host sends only
  5 knocks a second in full, and the rest as one small probe. Making all of them small was tried, and broke the failover
  bound in three tests.
- **Cost.** Past those 5 a second, a quiet flow's failover takes a round trip more.
- **Test.** `many_quiet_flows_cost_one_small_knock_a_host`.
