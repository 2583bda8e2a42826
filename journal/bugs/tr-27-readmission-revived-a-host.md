# TR-27: Admitting a domain again made a host trusted that it had revoked

- **Found by** an independent model tester. 0.2 does the same.
- **Showed as** a revoked host's payments being acknowledged for up to 22 s after `withdraw` and `admit`.
- **Cause.** A withdrawal forgot the domain's revocations. When a neighbour sent them again just before the admission, the
  chains waited for it, while the revocations were declined, and then not asked for because they had just been.
- **Fix.** Replicas and hosts keep a withdrawn domain's revocations of hosts. All of its pieces wait alike, and what was
  declined is asked for again at once.
- **Test.** `a_hosts_revocation_outlasts_its_domains_withdrawal`,
  `a_withdrawn_domains_chains_do_not_come_back_without_its_revocations`, and `tests/system/revocation/test_outlasts_a_readmission.py`.
