# TR-49: A restore undid a host's revocation if the member's key changed while the member was down

- **Found by** an independent model tester. 0.2 does the same. It is what is left of [TR-10](tr-10-restore-lost-host-revocation.md).
- **Showed as** a revoked host that pays again, with no alarm. The member has no backup since that revocation, and loses all its machines and its own folder.
  Its key is then revoked, or retired and ended by a new root, before the restore.
- **Cause.** Others kept a revocation only as long as the key that signed it, and counted on the member to sign it again. The host's grant from the next key still counted.
- **Failed attempt.** Holders kept a replaced key's revocations. The script then held, since its payee had run throughout. A payee that started later was still paid, whether or not its replica
  had restarted: that key has no trusted chain, so nobody new can verify its word. By reading, running processes would also keep for good what that key's thief had revoked, which was [TR-20](tr-20-hosts-kept-a-thiefs-revocations.md). It was dropped.
- **Put off** at first: to sign with the next keys as well, since every store would have to keep and relay what it cannot yet verify. The runbook ended a revocation with a backup instead.
- **Fix.** [The next keys' signatures travel inside the revocation](../lasting-revocations.md). That step of the runbook is gone.
- **Test.** `tests/system/restores/test_host_stays_revoked_after_a_change_of_key.py`, which failed before.
