# TR-40: A revoked host paid for a second after a lift that was signed off line

- **Found by** an independent model tester, who tried the fix of [TR-38](tr-38-revoked-host-after-a-lift.md).
- **Showed as** up to 168 payments acknowledged, if the member had revoked the host while it had no certificate.
- **Cause.** Nobody else could verify that revocation before the new chain, so the two raced. TR-38's wait of 3 s ran from the lift's signing, and had passed.
- **Fix.** The revocation spreads when it is made. A CA's roster names the enrolled keys of banned members, and every process
  remembers the keys of a member's last chains, which also covers a certificate that ends with no ban. A revocation by such a key counts.
  Without a chain, a member's replicas sign its revocations with each key that they hold, since any may be certified next.
- **Not chosen.** Counting the wait from the chain's issue: a chain can be late too, and clocks may differ by most of the wait.
- **Left.** While no CA of this release runs, a process that starts after the chain's end knows no key of that member, and takes the revocation only with the next chain.
  So does a process of an earlier release. Removing the wait altogether was a mistake: see [TR-42](tr-42-revoked-host-after-a-new-enrolment.md).
- **Cost.** A CA signs a roster at each ban, with about 100 bytes for each key in a field that earlier releases skip. A neighbour that cannot verify
  such a revocation compares its holdings every 3 s until it can.
- **Test.** `no_lift_finds_anybody_without_the_members_revocation`, `a_member_without_a_trusted_chain_revokes_a_host_wherever_its_key_is_known`,
  `a_key_that_a_roster_names_revokes_hosts_unless_it_or_its_ca_is_revoked`. The scripts of TR-38 and TR-40 held with and without their triggers, and are gone.
