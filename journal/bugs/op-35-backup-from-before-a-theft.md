# OP-35: The restore runbook never ended with a backup from before a theft

- **Found by** an independent model tester. 0.2 does the same.
- **Showed as** a member that stayed cut off, waiting for paths.
- **Cause.** With no replica up, `export` went by the backup's chain, and handed out only the revoked key.
- **Fix.** The runbook exports again while it waits.
- **Test.** `a_backup_from_before_a_theft_is_restored`, which runs the page.
