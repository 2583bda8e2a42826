# AD-21: A running payee heeded a revoked key's revocation for a minute

- **Found by** an independent model tester.
- **Showed as** an honest host refused for 60 s after its thief's key was revoked.
- **Cause.** The revoked key's chain lingers for a minute, and any held chain kept its key's revocations in force. They were also reviewed only at a tick, not when the next key's chain came.
- **Fix.** A revoked key's chain does not count, and a member's revocations are reviewed when one of its keys gets a chain.
- **Cost.** An honest revocation that only one key has signed loses that minute of cover too, until the replicas sign it again.
- **Test.** `a_thiefs_revocation_ends_as_soon_as_the_next_key_counts_though_the_member_has_had_no_chain`.
