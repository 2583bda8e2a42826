# STO-44: Hosts never left a replica that was cut off from its siblings

- **Found by** an independent model tester. Release 0.2 has it too.
- **Showed as** half of a member's hosts refusing every payment as busy, for as long as one replica of three was cut off from the others.
- **Cause.** That replica is stale only for the sets that need a majority, and still fetches the others. Any answer made the host
  forget that it was stale, so no sibling was ever asked.
- **Fix.** Only an answer for the set that it last called stale ends that.
- **Test.** `a_stale_replica_is_left_only_for_one_that_answers`, its third case. A first test, with a new route on a host that had had no answer yet, passed without the fix and was dropped.
