# OP-51: Repeating a `keys --replace` that had failed lost the forwarding key in use

- **Found by** an independent model tester, as a lead from disk faults.
- **Showed as** a `master1.key` that was not the key in use, after `keys --replace forwarding,internal` had failed on its last write and was run again.
- **Cause.** The forwarding key was replaced before the internal one, so the second run replaced it once more.
- **Fix.** It is written last. That left a run which is killed just after that write, and no order of writes can tell the operator more. So the rule changed:
  while the machines' chains of acts show `master1.key` to be the key in use, and none shows `master0.key`, a replacement keeps `master1.key`.
- **Since.** The folder [notes what it has handed out](up-6-what-was-handed-out.md), so it knows with no export at hand too.
- **Test.** `a_replacement_of_keys_that_has_failed_can_be_repeated_without_losing_the_forwarding_key`, and
  `a_replacement_that_looked_failed_can_be_repeated_and_routers_keep_the_key_in_use`. Each failed without its fix.
