# STO-23: A carrier's removed link to a child stayed in answers

- **Found by** an independent model tester.
- **Showed as** a dead link in every answer after a rolling restart without it. The fix of
  [STO-12](sto-12-removed-link.md) had missed this.
- **Cause.** Outside the cores, no stored segment names a member's link to a child.
- **Fix.** Each replica keeps the member's interface numbers in `interfaces.json` beside its store, and lists those that
  a start finds gone. The file begins with this release, so such a link must not be removed by the very restart that
  upgrades.
- **Test.** `tests/system/reloads/test_removed_child_link_leaves_answers.py`, and `a_removed_interface_is_known_at_every_start_for_a_day` for the file.
