# TR-29: With two dead cores, a revocation stays among one core's members (open)

- **Found by** an independent model tester.
- **Shows as** a revoked host's payments acknowledged under the other core for all of 28 s. It is a gap in the fix of TR-21.
- **Cause,** from reading. A member's further ways lead to other cores and to its own core's members, so each core's members form an island.
  With a single core, a member gets two ways and not four.
- **Not tried yet.** Give each member a way to a member below another core.
- **Test.** `repro/run TR-29`, expected to fail.
