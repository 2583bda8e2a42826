# STO-45: A "down" that only hosts remembered was never taken back

- **Found by** an independent tester of the core.
- **Showed as** a gateway that refused every payment for good, after its member's replicas were restarted within 4 s of signing their only link down.
- **Cause.** A link state has no end, and reaches hosts seconds before it reaches a disk. The restarted speaker held no record, which matched
  its routers, so it signed no "up". Neighbours give a forgotten record back, but hosts did not.
- **The same mistake elsewhere.** Another member's hosts, when all replicas that had the record restart; a speaker that tells its hosts and no
  sibling, and stops; a forgotten record under a key that has since been replaced. Withdrawals name versions and expire, so a later segment
  passes them. Bans and revocations are meant to last.
- **Fix.** Hosts compare link states with their replicas, on connecting and 4 s after news, and hand in what those lack. The replica passes it to
  its siblings and cores, whence it reaches its signer.
- **Not chosen.** Writing before telling would put a disk in the way of a revocation, and does not help with a lost disk. Signing at every start
  would give every member a record, which all others must verify again at each rollover.
- **Test.** Four tests named `..._is_taken_back` in the simulator's `restarts.rs`; each failed without the fix.
- **Cost.** One digest to each connected replica for each incident. Earlier replicas ignore it.
- **A record under a replaced key** stayed with another member's host if every replica forgot it, and that host was away during the rollover. Nobody can verify it, so it cannot reach its signer.
  The host now compares again when a record's key loses trust, and forgets one that its replica lacks. If the link is still down, its signer says so under the new key, and servers leave it out meanwhile.
  Forgetting every record whose key ends would put all dead links back in use at each rollover, until their new records had come.
  Test: `a_forgotten_down_under_a_replaced_key_ends_at_another_members_host`, which failed without the fix.
