# TR-42: A revoked host paid when its unenrolled member was enrolled again

- **Found by** an independent model tester of the fix for [TR-40](tr-40-lift-signed-off-line.md).
- **Showed as** up to 125 payments acknowledged, where replicas had lost their stores meanwhile. Also 8 behind a core on 0.2, which the wait that this fix removed had covered.
- **Cause.** Rosters named only members in the register, so nobody knew the key and the revocation raced the new chain. A replica of 0.2 never passes it on early.
- **Fix.** `unenrol` keeps the keys in `unenrolled.json`, and rosters name those too. And where a member has had no chain since its ban, its grants wait 3 s
  from when this process gets one, whenever that was signed. A chain within a second of the ban or lift is taken for a start's catching up.
- **A relay that knows no key.** Its expected failure was once made to pass by giving the relay a roster, which was no fix: a relay can miss that. Such a relay now keeps the last 1,024 revocations that it cannot check,
  apart from all else. It checks each once when the member has a key again, and passes it on with the chain. `a_revocation_that_a_relay_has_refused_holds_after_the_lift` is that case, with the chain coming through the relay.
- **Left.** Those are in memory, and a neighbour can displace them with junk. Then only the wait protects.
- **Cost.** That member's honest hosts wait those 3 s, as in 0.3.0.
- **Test.** `no_grant_counts_just_after_a_banned_members_chain_has_come_back`, and `tests/system/revocation/test_outlasts_a_new_enrolment.py` for the commands.
- **Since.** A revocation carries [the next keys' signatures](../lasting-revocations.md), so a relay that knows any of the member's keys takes it, and one that restarts keeps it.
