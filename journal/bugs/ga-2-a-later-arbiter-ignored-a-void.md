# GA-2: After a rollback, an arbiter that came later booked a key that was `not_sent`

- **Found by** a model tester.
- **Showed as** a booking at a name's new instance (A), or in a ledger that the receiver had begun since (B), in 5 of 5 runs each.
- **Cause.** A: the rounds climbed to the message's deadline, where an instance answers the void of an ended try as it answers a new one. B: a void bound only the arbiter that had recorded it.
- **Fix.** A: a message from before a start is never offered under its deadline itself, and skipping leaves one name before that. B: an instance keeps the highest void of any of its arbiters, declines an offer within it, and calls a void within it overtaken. The sender then voids the round at the present arbiter, and treats it as another's void.
- **Cost.** RB-6 reaches a millisecond further.
- **Test.** `test_rolled_back_disk_pays_no_new_arbiter`.

## What was weighed

| Way | Why not |
| --- | --- |
| Mark the void of an ended try on the wire | A needs no new field, and so holds at receivers of earlier releases |
| Answer a barred offer with "void" | The try may have gone on to the new ledger through another instance, so only that ledger can say so |
| Turn the barred offer into a void at the receiver | A group's seat holds the message, and would POST it when told to go on |

A first version kept the skipping as it was. Seed 7100053 of the rollback trials then ended a message that had one round left before.
