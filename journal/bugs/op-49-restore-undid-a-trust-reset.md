# OP-49: A restore from before a trust reset undid the reset, and the bans since (partly fixed)

- **Found by** an independent model tester. 0.2 does the same.
- **Showed as** three replicas that trusted the abandoned base again and had lost a confirmed ban, after a restore by the runbook in which every command exited 0.
- **Cause.** `export` and `host grant` took their own folder's TRCs for the last word, and renamed a later base in the machine's folder to `*.replaced`. At a start the folder goes before the store.
- **Fix.** Both refuse before they write anything, and name the TRC to install. An admission can still take another domain back to an earlier base.
  A reset is now also [an act in the chain](../chained-acts.md), so a router's folder, a running replica or a replica's `data/` is enough to have the restored folder refused.
- **Cost.** That step.
- **Left.** With nothing of the member's left, nothing refuses. The replicas trust the old base and lack later bans until the operator installs the new one. Their alarm about a conflicting TRC names that step.
  A new base is signed by nobody whom the old one names, so it cannot be taken on a neighbour's word.
- **Not built.** The member could sign "I trust this base" with keys that no machine has, the network could keep that, and the restored member could follow its own word. The script would then hold.
  But whoever steals the member's own folder could then replace its root of trust from afar, and the runbook's first `pull` would carry that base into the new folder. Today such a thief can only pose as the member.
  The old voters could sign the new base too, but a domain resets its trust because it has lost them.
- **Test.** `a_folder_from_before_a_trust_reset_is_not_exported_over_one_from_after`, which failed without the fix. `repro/trust/op49` shows what is left, and is expected to fail.
