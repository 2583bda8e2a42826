# EX-12: A receiver that started before its disk was mounted made an empty ledger

- **Found by** an independent model tester.
- **Showed as** `not_sent`, for good, for a booked payment.
- **Cause.** Every start made a missing ledger.
- **Fix.** Only `init` makes one, and only in an empty folder. `receive` refuses a folder without `.lock`. Every older ledger that has decided a key has that file. A copy by `cp ledger/*`, which leaves the voids behind, lacks it too.
- **Cost.** One more command at the first start.
- **Left.** A gateway cannot tell that a bank's own application has come up on an empty database. That needs an id of the ledger in its replies.
- **Test.** `python_keeps_a_ledger` and `java_keeps_a_ledger`. Other tests now run `init` for a new ledger. The tester's scripts lack that step, so those that start a receiver end unsure as they stand. With it added, they held.
  For EX-1, EX-3, EX-4, EX-6 and EX-7 these two tests stand for those scripts. They speak to the receiver with no gateway between, and want its exact reply.
