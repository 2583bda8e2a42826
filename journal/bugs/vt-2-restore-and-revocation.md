# VT-2, VT-7, VT-5: What the operator had said elsewhere ended with the key

- **Found by** an independent model tester of the fixes for AD-4, AD-5 and UP-6.
- **Showed as** a service's former address paid after a restore and a revocation (VT-2), or after the last release had moved it (VT-7); and a revoked host that a timer granted again (VT-5). [The fix for AD-5](../the-operators-word.md) caused all three.
- **Cause.** It took all that was fetched for a thief's, and so went back to the folder's older word. But a restored folder fetches its own operator's.
- **Fix.** Neither is believed. A service of which the folder has a later, different copy leads nowhere, with the alarm, until it is published again. `host grant` refuses a key whose lapsed revocation several keys had signed, and names both ways out. The runbook no longer pulls before the revocation has come.
- **Not built.** A signature by a later key on the operator's lists would tell the two apart.
- **Cost.** After a theft during which the folder was pulled, one `name publish` for each service that the thief has changed.
- **Test.** `test_restore_and_revocation_bring_back_no_former_address.py`, `test_host_stays_revoked_through_a_restore_and_new_keys.py` and `test_revocation_keeps_what_the_last_release_has_published.py`. `what_a_thief_does_before_each_step_ends_with_its_key` expected the older address back, and now expects none.
