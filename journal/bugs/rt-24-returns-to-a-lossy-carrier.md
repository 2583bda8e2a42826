# RT-24, RT-26, WL-1: Flows returned to a lossy carrier (open in part)

- **Found by** independent model testers.
- **Showed as** 16 to 29 of 160 flows back on a carrier that lost 25%, while other links lost 1% (RT-24). One flow in a run did so when its spare was cut (RT-26), and up to seven among links that blinked (WL-1).
- **Cause,** traced in simulation. The estimate keeps 128 losses and its odds level off, so a link that had lost a quarter for 20 s cost no more than one with three losses by chance.
  And where a path had two lossy links, one took the blame and the other was acquitted.
- **Fix.** [Debts](../debts.md).
- **Left.** Up to three simulated runs in 100 still have a return, for one in two before.
  On real processes and a busy machine, at a960d7b9, RT-24's case had no return in 6 runs. RT-26's had one to seven flows return in 5 runs of 8.
- **Tests.** `flows_stay_off_a_lossy_carrier_amid_slight_loss_and_when_their_spares_are_cut`. `known_issue_no_flow_returns_to_a_lossy_carrier` and the two system tests are expected to fail.
