# TR-49: A restore undoes a host's revocation if the member's key changed while the member was down (open)

- **Found by** an independent model tester. 0.2 does the same. It is what is left of [TR-10](tr-10-restore-lost-host-revocation.md).
- **Shows as** a revoked host that pays again, with no alarm. The member has no backup since that revocation, and loses all its machines and its own folder.
  Its key is then revoked, or retired and ended by a new root, before the restore.
- **Cause.** Others keep a revocation only as long as the key that signed it, and count on the member to sign it again. The host's grant from the next key still counts.
- **Not fixed.** No attempt was built. To keep what a revoked key has signed would keep its thief's revocations too, which was [TR-20](tr-20-hosts-kept-a-thiefs-revocations.md), and whoever starts later could not
  verify it. The sound way is to sign with the next keys as well, but others do not know those, so it needs a new format that 0.2 would not relay.
  The runbook now ends a revocation with a backup, which avoids the fault and is no fix.
- **Test.** `repro/trust/tr49` is expected to fail.
