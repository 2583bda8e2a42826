# TR-33: Lifting a ban made a revoked host trusted at members that had joined meanwhile

- **Found by** an independent model tester. 0.2 does the same.
- **Showed as** a revoked host's payments acknowledged for up to 25 s after the lift, if its member's certificate had ended during the ban.
- **Cause.** Nobody can take a host's revocation while its key has no chain. The new chain was news, but the revocation was old, and waited for the round.
- **Fix.** When a key that had no live chain gets one, the trust store makes its revocations news again. So they travel with the chain, to neighbours and hosts alike.
- **Not chosen.** Offering them with every chain, which would add to each renewal and rollover.
- **Cost.** None in the usual renewal.
- **Test.** `a_hosts_revocation_is_news_again_when_its_members_chain_comes_back`.
