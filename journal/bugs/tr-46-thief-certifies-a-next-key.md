# TR-46, TR-48: A thief moves a member to its next key, and that outlasts the runbook (open)

- **Found by** independent model testers: with a root's key (TR-46), and with a CA replica's folder (TR-48). 0.2 does the same.
- **Shows as** a member that cannot pay once the root is replaced or the CA's key revoked, and raises an alarm. With an export and a reload it paid again.
  The alarm used to ask for `--next`, which fails if the thief has chosen the member's last key.
- **Cause.** A CA leaves behind the keys ahead of any that has a chain, since another CA may have retired them. The thief needs only the next key's public half.
- **Tried, and undone.** At a TRC with no grace the CA went back to its register as it was read, for each member whose listed key still had a chain.
  That ended TR-46 and caused [TR-47](tr-47-ca-went-back-to-retired-keys.md), which is worse.
- **Why it stays.** The CA holds the same register and chains after a theft as after its own restore, or after the member has heeded its alarm, and the right key differs.
  Certifying both was not built: it would revive a retired key, which the root's replacement is meant to end. Only the member knows, and it has no way to tell a CA.
- **Tests.** `a_stolen_root_moves_no_member_on_to_its_next_key` and `a_stolen_ca_key_moves_no_member_on_to_its_next_key` are expected to fail.
