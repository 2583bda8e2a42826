# STO-38: A core that was cut from the others served nothing below its carriers

- **Found by** an independent model tester.
- **Showed as** "no path is known yet" for as long as a core link was cut, between two members below the same core.
- **Cause.** A member reports to two cores. A third that had lost those had no report, so it left the member's links out.
- **Fix.** A core tells its members which cores it has no way to. One that reports only to those reports to it too.
- **Not chosen.** Going by the sides that a member finds for its own lookups: one without lookups finds none.
- **Cost.** A new message, which older releases skip.
- **Test.** `a_core_that_has_lost_those_to_which_a_member_reports_gets_reports_too`.
