# TR-38: A revoked host paid for a second after its member's ban was lifted

- **Found by** an independent model tester of the fix for [TR-30](tr-30-banned-member-could-not-revoke.md).
- **Showed as** 26 to 42 payments acknowledged, if the member had revoked the host while it had no certificate.
- **Cause.** Only the member held that revocation, and nobody could take it before the new chain, which spread from the CA at once. The CA also left it waiting
  for up to 2 s, since a chain that it issued itself had nothing tried again.
- **Fix.** The CA tries at once. And for 3 s from a lift's time, no grant counts of a member whose chains are all that new.
- **Not chosen.** Certifying banned members, since stock tools know no bans. Having the CA take the revocation by its register, since those in between could not relay it.
- **Replaced.** The wait, with its cost and its test, gave way to the fix of [TR-40](tr-40-lift-signed-off-line.md).
- **Left** at the time: If the CA or the member has no running replica in those 3 s, or the verifier is on an earlier release, the host pays until the revocation arrives.
  The same goes for a certificate that ended with no ban.
- **Cost.** That member's honest hosts wait those 3 s too.
- **Test.** `no_grant_counts_just_after_a_banned_members_chain_has_come_back`.
