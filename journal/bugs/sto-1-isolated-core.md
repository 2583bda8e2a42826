# STO-1: An isolated core blinded the members that had a second one

- **Found by** an independent model tester.
- **Showed as** "no path is known yet" for as long as two cores were parted, although the path lay wholly below the
  second.
- **Cause.** A member turned to its next core for reports only on silence. The isolated core answered promptly, for its
  own side.
- **Fix.** If an answer lacks cores to which the member has a way, up to three of those are asked too. Lookups do not
  wait for them, since they may be dead.
- **Test.** `a_member_whose_nearest_core_is_isolated_finds_what_is_below_its_other_one`.
