# STO-36: A member with three cores reported to the two that were dead

- **Found by** a developer, while tracing [TR-21](tr-21-news-stops-at-a-dead-core.md).
- **Showed as** no path to a member below it, since nobody vouched for the link between the two.
- **Cause.** A member kept the cores that it was connected to, and a connection stays open for a minute after its far end has died.
- **Fix.** A core that leaves calls unanswered comes last, unless the member's own machine is starved.
- **Test.** `tests/system/replicas/test_reports_pass_two_dead_cores.py`, which 0.2 passes half the time, and `a_member_reports_to_a_third_core_while_…`. The simulator closes such connections
  after a second, so that test tells the replica of the unanswered calls itself.
