# KC-1: A receiver forgot a key before its deadline, and booked it twice

- **Found by** a model tester.
- **Showed as** two bookings of a message that was stored at two gateways, of which one was down for longer than the receiver's `--keep`.
- **Cause.** Only a sent key's retention counted from its deadline. Rounds make that enough for one sender, and not for two.
- **Fix.** A received verdict or operator's void counts from the deadline too, unless a ledger has it.
- **Test.** `a_receiver_remembers_a_key_until_its_deadline_for_another_gateway_that_has_stored_it`, which failed before. Two tests and the seeded trials need a receiver that forgets a stored message, and now give it a crowded log.
- **Another fault that those showed.** With `--keep 10m` a log never counted as crowded for this, so a member's times could keep it full.
- **Cost.** Such a key is written again once in each `--keep`.
- **Limits.** A crowded log still forgets its largest members' keys early, since no other member's deadline may bind it. A payer on 4f7809c1 does not tell its deadline.
