# OP-49: A restore from before a trust reset undid the reset, and the bans since

- **Found by** an independent model tester. 0.2 does the same.
- **Showed as** three replicas that trusted the abandoned base again and had lost a confirmed ban, after a restore by the runbook in which every command exited 0.
- **Cause.** `export` and `host grant` took their own folder's TRCs for the last word, and renamed a later base in the machine's folder to `*.replaced`. At a start the folder goes before the store.
- **Fix.** Both refuse before they write anything, and name the TRC to install. An admission can still take another domain back to an earlier base.
  A reset is now also [an act in the chain](../chained-acts.md), so a router's folder, a running replica or a replica's `data/` is enough to have the restored folder refused.
  With nothing of the member's left, [its neighbours hand back its own word](../deposits.md) that it has given the old base up. That entry has the other options, and what is left.
  Neighbours keep that word on disk, so their restart no longer loses it.
- **Tried, and taken back** (f00b2f57). Once told, the member runs on its replaced secrets, with only an alarm. That commit had its routers exit, its replicas serve no lookup, and its CA issue nothing, unless some replica had the later acts.
  A model tester showed that this stopped members in a routine rotation of the forwarding key, which is worse. If the one reloaded replica died, its siblings said busy to all (XT-1).
  And a router that still had the previous key exited when that replica restarted (XT-2). Its tests failed 2 of 2 each, and are now in `test_rotation_is_not_taken_for_a_restore.py`.
- **Second fix.** That commit took "no replica that I hear has the acts" for "no replica has them". Now no replica stops. A router exits only if *every* replica answers that it lacks them,
  they are from before the router's start, and it has never heard a replica that had them. `test_total_loss_brings_back_no_replaced_secret.py` was the expected failure.
  It asked whether a lookup finds paths. It now asks whether the router runs and a payment passes, and that both do once the key is replaced.
  Each router asks each replica every 4 s. A stolen member's key, used on one of its links, can stop its routers until the secrets are replaced.
- **Wrong guess.** That the member must run on, to hear whether the deposit's key is revoked. But a deposit names a secret by its fingerprint, so only the thief of a folder can forge one,
  and that folder's secrets must be replaced anyway. Replacing them ends the stop, and needs no news.
- **What is left, and why.** Until it hears a neighbour, a member that is restored after a total loss has the very disks of one that was only restarted: [OP-94](op-94-router-on-replaced-secrets.md).
  While one of its replicas is down, it looks like a rotation whose first replica has died, so there is only the alarm. A replaced CA key, too, only raises the alarm.
- **Cost.** That step, and a file at each neighbour. A new base is signed by nobody whom the old one names, so no process can take it unaided.
