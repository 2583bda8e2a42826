# OP-43: The restore runbook could end with only a retired key on the machines

- **Found by** an independent model tester. 0.2 does the same.
- **Showed as** an alarm, and a member that could use no renewal, where the backup was from before a change of keys.
- **Cause.** Empty replicas answer `pull` before they have heard a neighbour, and the backup's chain was still good for paths. So the loop ended on that key.
- **Fix.** The runbook exports and reloads once more, after paths are back.
- **Cost.** That step.
- **Test.** `a_restore_ends_on_the_key_in_use_although_the_neighbours_are_heard_late`, which failed without the fix.
