# OP-9: A replaced replica's machine still signed link states

- **Found by** an independent model tester.
- **Showed as** a parent that held an undrained link for down, and a drained one for up, half of the time.
- **Cause.** The old machine woke with its old folder, found no sibling, and signed that folder's drains over the newer
  record.
- **Fix.** The rule of [STO-9](sto-9-split-member.md). It has no majority and no router answers it, so it signs no
  change. It still holds the member's key: a machine that may be in other hands calls for the stolen-key runbook.
- **Test.** `a_replica_without_a_majority_does_not_undo_a_drain_that_it_missed`.
