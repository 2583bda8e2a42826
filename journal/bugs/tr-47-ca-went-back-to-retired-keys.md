# TR-47: A rollover with no grace took members back to keys that they had left

- **Found by** an independent model tester of the fix for [TR-46](tr-46-thief-certifies-a-next-key.md). No release has it.
- **Showed as** every member of a domain cut off, with no thief: a backup, `retire --all`, a restore, and a new root with `--grace 0s`. So was a member that
  had answered its alarm with `export --next` during a theft.
- **Cause.** That fix took a chain for the listed key to mean that the key was in use. Such a chain lasts for three days after any move.
- **Fix.** It is undone.
- **Cost.** TR-46 was open again, until members announced their keys.
- **Test.** `a_ca_whose_register_is_behind_revives_no_retired_key`, which failed before.
