# OP-49: A restore from before a trust reset undid the reset, and the bans since

- **Found by** an independent model tester. 0.2 does the same.
- **Showed as** three replicas that trusted the abandoned base again and had lost a confirmed ban, after a restore by the runbook in which every command exited 0.
- **Cause.** `export` and `host grant` took their own folder's TRCs for the last word, and renamed a later base in the machine's folder to `*.replaced`. At a start the folder goes before the store.
- **Fix.** Both refuse before they write anything, and name the TRC to install. An admission can still take another domain back to an earlier base.
  A reset is now also [an act in the chain](../chained-acts.md), so a router's folder, a running replica or a replica's `data/` is enough to have the restored folder refused.
  With nothing of the member's left, [its neighbours hand back its own word](../deposits.md) that it has given the old base up. That entry has the other options, and what is left.
  Neighbours keep that word on disk, so their restart no longer loses it.
- **Then.** Once told, the member ran on its replaced secrets, with only an alarm. Now its routers exit, its replicas serve no lookup, and a CA does not issue with a replaced key.
  Routers ask every 4 s for the deposits that the replicas have verified. While any replica has the later acts, nothing stops: the replacement is only under way.
- **Wrong guess.** That the member must run on, to hear whether the deposit's key is revoked. But a deposit names a secret by its fingerprint, so only the thief of a folder can forge one,
  and that folder's secrets must be replaced anyway. Replacing them ends the stop, and needs no news.
- **What is left, and why.** Until it hears a neighbour, a member that is restored after a total loss has the very disks of one that was only restarted: [OP-94](op-94-router-on-replaced-secrets.md).
  A stock router asks nothing, and runs on. A replica that is restarted has forgotten, so its routers run until the neighbour has told it again.
- **Cost.** That step, and a file at each neighbour. Such a member is off the network until it is mended. Each router connects to each replica every 4 s. A new base is signed by nobody whom the old one names, so no process can take it unaided.
- **Test.** `a_folder_from_before_a_trust_reset_is_not_exported_over_one_from_after`, and `tests/system/restores/test_total_loss_undoes_no_trust_reset.py` and `tests/system/restores/test_total_loss_undoes_no_trust_reset_while_neighbours_restart.py`, which both failed without their fix.
  The script used to ask for the ban with no step at all, which only an unsafe rule can give. It now takes the step that a refusal names, and judges as before.
  `test_total_loss_brings_back_no_replaced_secret.py` was an expected failure, and now also checks the router and the cure.
