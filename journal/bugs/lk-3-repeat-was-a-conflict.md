# LK-3: A booked payment was `rejected` once its receiver had dropped `--ledger`

- **Found by** a model tester.
- **Showed as** a 422 for a true repeat from a second gateway.
- **Cause.** The instance had learnt the verdict by a void, which names no message. With no ledger to ask, a fingerprint that it lacked counted as one that differs. A ledger's "conflict" does not name the booked message either.
- **Fix.** Such a record decides no other message, and lets none be handed over. The reply is Open.
- **Cost.** That repeat is `unknown` until the payer's operator settles it.
- **Test.** `test_repeat_is_no_conflict_once_the_ledger_is_dropped.py`.
