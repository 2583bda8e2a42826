# RE-3: One verdict had two lines at first hand

- **Found by** a model tester.
- **Showed as** two instances of a ledger logging a verdict with no `second_hand`, after the payer's disk went back.
- **Cause.** An offer said `doubt` only for doubt within its own attempt.
- **Fix.** It says so for any key with a gap.
- **Cost.** After a restart, more lines are marked that are their verdict's only one.
- **Test.** `test_verdict_after_a_rollback_is_marked_second_hand`.

Two gateways of one payer, or a slow POST that brings a later round's verdict, still give two unmarked lines. Only the ledger knows which request decided, and it is not asked. The manual has readers count by member and key.
