# VT-1, VT-4: Two more ways for a thief's word to outlast its key

- **Found by** an independent model tester of the fixes for AD-4, AD-5 and UP-6.
- **Showed as** the thief's address paid and an honest host revoked: after new keys, where the replica was down during the revocation (VT-1), and after `catch-up` from a router's folder that a host shares (VT-4).
- **Cause.** Commands and a starting replica signed again whatever was not *known* to be by a revoked key. And `catch-up` took a host's saved copies for the operator's.
- **Fix.** What a key outside the folder has said is signed again only by a replica that has caught up with a neighbour. Only a replica's folder counts as the operator's word.
- **Left.** If the new keys run before the old ones are revoked at all, they still sign. [That now ends with the old ones](ad-5-key-retired-before-its-revocation.md).
- **Cost.** A replica that starts cut off signs those later.
- **Test.** `test_new_keys_sign_nothing_of_a_thiefs.py`, which now takes the step that [VT-5's refusal](vt-2-restore-and-revocation.md) names and demands a grant, and `test_catch_up_takes_no_hosts_copy_for_the_operators_word.py`.
