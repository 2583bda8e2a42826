# OT-5: After a receiver's `--new-id`, no payer learnt a verdict that its log had

- **Found by** a model tester.
- **Showed as** `unknown` for good, also after `gateway settle`.
- **Cause.** Every call that named the former id was turned away.
- **Fix.** A verdict, or the operator's word on that very try, is repeated under the id that recorded it. Nothing is voided or handed over under it.
- **Test.** `gateway_log/test_moved_log_tells_its_verdicts.py`.
