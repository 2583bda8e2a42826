# TR-91: Revoking a member's key revived the hosts that it had revoked

- **Found by** an independent model tester.
- **Showed as** a revoked host paying another host of its member, from a minute after the member's key was revoked until its replicas were given the next one.
- **Cause.** The next key had signed the host's grant, but not its revocation.
- **Fix.** [Every granting key signs the revocation](../lasting-revocations.md).
- **Cost.** A revocation has twice the bytes.
- **Test.** `a_revocation_outlasts_each_granting_key_with_no_word_from_the_member`, and `tests/system/revocation/test_outlasts_the_revocation_of_the_members_key.py`, which failed before.
