# TR-49: A restore undoes a host's revocation if the member's key changed while the member was down (open)

- **Found by** an independent model tester. 0.2 does the same. It is what is left of [TR-10](tr-10-restore-lost-host-revocation.md).
- **Shows as** a revoked host that pays again, with no alarm. The member has no backup since that revocation, and loses all its machines and its own folder.
  Its key is then revoked, or retired and ended by a new root, before the restore.
- **Cause.** Others keep a revocation only as long as the key that signed it, and count on the member to sign it again. The host's grant from the next key still counts.
- **Failed attempt.** Holders kept a replaced key's revocations. The script then held, since its payee had run throughout. A payee that started later was still paid, whether or not its replica
  had restarted: that key has no trusted chain, so nobody new can verify its word. By reading, running processes would also keep for good what that key's thief had revoked, which was [TR-20](tr-20-hosts-kept-a-thiefs-revocations.md). It was dropped.
- **Not built.** To sign with the next keys as well. That would be sound, but others do not know those keys, so every store would have to keep and relay what it cannot yet verify.
  The runbook now ends a revocation with a backup, which avoids the fault and is no fix.
- **Test.** `repro/trust/tr49` is expected to fail.
