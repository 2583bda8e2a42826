# OP-51: Repeating a `keys --replace` that had failed lost the forwarding key in use

- **Found by** an independent model tester, as a lead from disk faults.
- **Showed as** a `master1.key` that was not the key in use, after `keys --replace forwarding,internal` had failed on its last write and was run again.
- **Cause.** The forwarding key was replaced before the internal one, so the second run replaced it once more.
- **Fix.** It is written last.
- **Left.** A run that is killed, or whose sync fails, just after that last write looks failed too.
- **Test.** `a_replacement_of_keys_that_has_failed_can_be_repeated_without_losing_the_forwarding_key`, which failed without the fix.
