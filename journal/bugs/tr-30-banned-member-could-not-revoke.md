# TR-30: A member without a certificate could not revoke a host

- **Found by** an independent model tester.
- **Showed as** `host revoke` exiting with 2 at a member that was banned during a rollover. After the lift that host paid, until the next export.
- **Cause.** A replica took its own member's revocation only by a trusted chain, and no CA certifies a banned member. An expired certificate did the same.
- **Fix.** While a member has no trusted chain, its replicas take, save and reload what one of their own keys has signed, unless that is revoked.
  The command then tries each of the member's keys. For the others, see [TR-40](tr-40-lift-signed-off-line.md).
- **Left.** Replicas that hold only revoked keys take nothing; the command says so, and the export that they need anyway brings it.
- **Cost.** None. A replica of an earlier release drops such a record from its store.
- **Test.** `a_member_without_a_trusted_chain_revokes_a_host_wherever_its_key_is_known`, and `tests/system/revocation/test_banned_member_can_revoke_a_host.py` for the command and the restart.
