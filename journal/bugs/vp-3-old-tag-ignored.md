# VP-3: A restore just before the upgrade went unnoticed

- **Found by** an independent model tester.
- **Showed as** `not_sent` for a paid key, from a log that the earlier release would have refused.
- **Cause.** The fix of [LG-8](lg-8-recent-backup-unnoticed.md) no longer read the extended attribute. That was seen, and wrongly judged too rare to keep the code for.
- **Fix.** A folder with no tag's file goes by the attribute, which is removed once there is one.
- **Test.** `a_restore_before_the_upgrade_is_noticed_as_it_was_then`.
