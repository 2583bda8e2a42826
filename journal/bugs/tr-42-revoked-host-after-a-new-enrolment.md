# TR-42: A revoked host paid when its unenrolled member was enrolled again

- **Found by** an independent model tester of the fix for [TR-40](tr-40-lift-signed-off-line.md).
- **Showed as** up to 125 payments acknowledged, where replicas had lost their stores meanwhile. Also 8 behind a core on 0.2, which the wait that this fix removed had covered.
- **Cause.** Rosters named only members in the register, so nobody knew the key and the revocation raced the new chain. A replica of 0.2 never passes it on early.
- **Fix.** `unenrol` keeps the keys in `unenrolled.json`, and rosters name those too. And where a member has had no chain since its ban, its grants wait 3 s
  from when this process gets one, whenever that was signed. A chain within a second of the ban or lift is taken for a start's catching up.
- **Left.** Behind a replica of an earlier release, or for a member that one has unenrolled, only the wait protects: not if the member's replicas are down for those 3 s, nor a host that starts in them.
  Only stopped replicas then hold the revocation, so no wait is long enough. Grants would have to wait for a word from the member itself, which takes a new message that 0.2 does not relay either.
  That was not built. `a_revocation_that_a_relay_has_refused_holds_after_the_lift` is expected to fail.
- **Cost.** That member's honest hosts wait those 3 s, as in 0.3.0.
- **Test.** `no_grant_counts_just_after_a_banned_members_chain_has_come_back`, and `repro/run TR-42` for the commands.
- **Since.** A revocation carries [the next keys' signatures](../lasting-revocations.md), so a relay that knows any of the member's keys takes it, and one that restarts keeps it. That does not help a relay that knows none.
