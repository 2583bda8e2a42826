# TR-20: Hosts kept for good what a stolen key had revoked

- **Found by** an independent model tester of the fix for [TR-9](tr-9-new-host-paid-a-revoked-one.md), which caused it.
- **Showed as** an honest host shut out inside its member after the stolen-key runbook.
- **Cause.** A revocation in a folder counted whichever key had signed it, and hosts had begun to fill their own folders.
- **Fix.** In a host's folder, one by a revoked key does not count. The member signs the honest ones again, and that copy replaces the saved one.
- **Cost.** If a key is revoked before the replicas have the next, its revocations lapse at hosts until they do, as in 0.2.
- **Test.** `what_a_host_has_saved_of_a_revoked_keys_word_counts_only_once_it_is_signed_again`.
