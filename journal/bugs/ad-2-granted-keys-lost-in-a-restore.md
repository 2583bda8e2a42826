# AD-2: After a restore, the runbook revoked only an address's former key

- **Found by** an independent model tester.
- **Showed as** a stolen host that paid after the runbook had exited 0.
- **Cause.** `crypto/granted/` was in the member's own folder alone.
- **Fix.** `export` copies it to replicas, and `catch-up` back.
- **Left.** A key that was granted after the last export and the last backup is on record nowhere. To revoke by address and time would need no record, but the last release's processes would refuse such a decision.
- **Cost.** A file for each host in each replica's folder.
- **Test.** `only_a_granted_key_is_revoked_and_a_restore_brings_back_the_record`.
