# AD-1: `host revoke` in another member's folder revoked nothing

- **Found by** an independent model tester.
- **Showed as** exit 0 and "is revoked", while the host went on paying.
- **Cause.** A folder with no record of any grant passed the check, so that a replica's folder could revoke.
- **Fix.** The key must be on record, or `--force` given. Exports now carry the record to replicas.
- **Cost.** A replica's folder needs `--force` for a host that was granted after its export.
- **Test.** `only_a_granted_key_is_revoked_and_a_restore_brings_back_the_record`.
