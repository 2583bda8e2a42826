# Another message under a paid key gave its verdict a second audit line

- **Found by** the seeded trials, once they checked the audit record (`settle/trials/lines.rs`).
- **Showed as** two verdict lines for one key at a ledger's gateway, when two gateways of one member used the key for different messages.
- **Cause.** The ledger's `conflict` for the second message replaced the key's record. A repeat of the first then found no verdict, and recorded it again.
- **Fix.** A conflict replaces no verdict.
- **Test.** `no_outcome_is_false_and_all_settles_that_can`.
- **Cost.** That conflict has no line at the receiver, as where the log decides, and each repeat of it asks the ledger.
