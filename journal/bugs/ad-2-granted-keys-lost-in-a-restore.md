# AD-2: After a restore, the runbook revoked only an address's former key

- **Found by** an independent model tester.
- **Showed as** a stolen host that paid after the runbook had exited 0.
- **Cause.** `crypto/granted/` was in the member's own folder alone.
- **Fix.** `export` copies it to replicas, and `catch-up` back.
- **Then.** A key that was granted after the last export and the last backup was still on record nowhere. `host revoke --ip` now ends every grant of an address up to that time, which needs no record.
  We had thought that the last release would refuse such a decision. It does not if that looks like the revocation of a key that nobody has, with one more field.
  A timer would at once grant the stolen key again, and nothing tells that from a successor's. So the first grant after it needs `--successor`.
  At first the grants' dates decided, [which was wrong](wt-1-faults-in-revoking-an-address.md).
- **Not chosen.** To have replicas keep each grant: a folder may grant off line.
- **Cost.** A file for each host in each replica's folder, and that switch. Hosts of the last release pass the revocation of an address over, and heed only those of the keys on record.
- **Test.** `only_a_granted_key_is_revoked_and_a_restore_brings_back_the_record`, `an_address_revocation_ends_its_earlier_grants_under_every_key`, and `test_runbook_revokes_a_host_that_was_granted_since_the_last_export.py`, which was an expected failure and follows the runbook's new line.
