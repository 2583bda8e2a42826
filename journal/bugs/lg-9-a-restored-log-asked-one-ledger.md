# LG-9, RC-6: A restored log asked one ledger, and another had booked the key

- **Found by** a model tester.
- **Showed as** `not_sent` for a booked payment.
- **Cause.** All instances of a member were taken to share the bound ledger.
- **Fix.** An inherited try is voided at each instance, and takes a verdict from any. It never becomes `not_sent` by itself, and raises an alarm while it is open.
- **Test.** The two restores in `settle/trials/proofs.rs`, and those in `edges.rs`.
- **The proposed fix was not enough.** It accepted a void from a ledger that all instances share. But a repeat may have added an instance after the backup: the first of those tests has one instance in the backup, and got a false `not_sent`.
- **Cost.** Keys that were open in a backup and never paid now need the operator, also with one instance or a ledger. Paid ones settle more often than before.
- **The tester's script** reads the manual from its old place, and holds with the new one. It allows `unknown`, as ours do.
