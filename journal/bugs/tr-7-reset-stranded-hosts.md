# TR-7: A trust reset stranded running hosts

- **Found by** an independent model tester.
- **Showed as** hosts that ignored the new root's bans, and stopped when their last old certificate ended.
- **Cause.** A host read its folder again for keys only, and rightly takes no new base from a replica.
- **Fix.** It installs the folder's TRCs and decisions too, and then subscribes afresh for what it had refused. Until it has
  the new files, it raises an alarm. The manual's reset names `host grant`.
- **Test.** `tests/system/certificates/test_running_hosts_outlast_a_trust_reset.py` and `tests/system/certificates/test_running_host_heeds_a_ban_after_a_trust_reset.py`.
