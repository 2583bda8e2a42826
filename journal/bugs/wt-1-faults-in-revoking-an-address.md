# WT-1 to WT-4, WT-6, WT-7: Faults in revoking a host by its address

- **Found by** an independent model tester of [the fix for AD-2](ad-2-granted-keys-lost-in-a-restore.md). No release has them.

| | Showed as | Cause | Fix |
| --- | --- | --- | --- |
| WT-2, WT-3 | The stolen key paid after an offline timer had renewed it, or if the revoker's clock was behind | Any grant with a later date counted. `--successor` was only a check in the command | The grant itself names the revocation that it succeeds, and its date decides nothing |
| WT-4 | It paid after a rollover on an earlier release | That signed the revocation again without the address, under the same id | A copy with an address takes the place of one without, and never the reverse. That alone did not do, since nobody asks for an id that it holds. So a member sends its own unasked on each connection |
| WT-1 | An honest host was not renewed after the runbook | `grant` heeded a thief's revocation that had ended | As for keys, an ended one counts only if several keys have signed it |
| WT-6 | `doctor` found no fault on such a host | It looked only for the key | `/status` has `revoked_addresses` |
| WT-7 | One damaged record stopped the command | It read all records first | It passes over that one |

- **Wrong guess.** That a check in the command is enough. A rule that receivers do not enforce holds only where the command is new and on line.
- **Cost.** An earlier release's command can no longer grant a revoked address.
- **Test.** `test_offline_timer_revives_no_host_revoked_by_address.py`, `test_address_is_revoked_although_the_clock_is_behind.py`, `test_address_stays_revoked_through_a_rollover_on_the_last_release.py`,
  `test_thiefs_revocation_of_an_address_stops_no_renewal.py`, `test_doctor_finds_a_host_revoked_by_address.py` and `test_damaged_record_keeps_no_address_from_being_revoked.py`, the tester's, which all failed before.
  `an_address_revocation_ends_its_earlier_grants_under_every_key` now varies what a grant succeeds, and no longer its date.
