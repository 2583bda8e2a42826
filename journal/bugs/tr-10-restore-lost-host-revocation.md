# TR-10: Restoring from a backup lost a host's revocation

- **Found by** an independent model tester.
- **Showed as** `host grant` serving the revoked key, and the host paying again after the member's next change of keys.
- **Cause.** `pull` and `export` saved only what roots had decided, and `grant` looked only in the folder.
- **Fix.** `pull`, `export`, `publish` and `grant` share one merge, which includes the member's revocations of hosts. One in a
  folder counts whichever key signed it. `grant` asks the replicas.
- **Cost.** What a thief revokes with a stolen signing key is saved too, if a command runs before that key is revoked.
- **Test.** `a_folder_keeps_the_later_decision_and_a_hosts_revocation_outlasts_its_signing_key`, and `tests/system/restores/test_host_stays_revoked.py`.
