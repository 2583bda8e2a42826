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
  And a router that still had the previous key exited when that replica restarted (XT-2). [Its tests](../patches/restored-routers-exit.patch) failed 2 of 2 each.
- **A second attempt** is in that patch. No replica stops. A router exits only if every replica answers that it lacks the acts, they are from before the router's start, and it has never heard a replica that had them.
  That ends this case, and passes both of those tests. It is left out: a third, `test_router_restarts_while_the_only_reloaded_replica_is_down`, once found the path servers busy in its set-up.
  That is not traced, and may be the test's fault. No tester has tried the change, and a false exit stops a whole member.
- **Wrong guess.** That the member must run on, to hear whether the deposit's key is revoked. But a deposit names a secret by its fingerprint, so only the thief of a folder can forge one,
  and that folder's secrets must be replaced anyway. Replacing them ends the stop, and needs no news.
- **What is left, and why.** Until it hears a neighbour, a member that is restored after a total loss has the very disks of one that was only restarted: [OP-94](op-94-router-on-replaced-secrets.md).
- **Cost.** That step, and a file at each neighbour. A new base is signed by nobody whom the old one names, so no process can take it unaided.
