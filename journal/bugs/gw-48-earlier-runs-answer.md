# GW-48: The example payers call a settled payment rejected

- **Found by** an independent model tester.
- **Shows as** an earlier run's `RJCT` and exit 1, for a corrected payment under the same reference that the bank has settled. The example receivers never reject.
- **Cause.** An answer was matched by its reference alone, and that of a stopped run can come after the next run's acknowledgement.
- **Fix.** An answer whose `OrgnlMsgId` is not the payment's `MsgId` is passed over. The same tester's lead is fixed with it: any status but `RJCT`, such as `PDNG`, counted as settled.
  Now only `ACSC`, `ACCC` and `RJCT` end the wait.
  Nothing tells two answers apart if they name no message, or if the correction keeps its `MsgId`. So the payer records each payment in `$HOME/.payments-sent`
  before it sends any, as the receiver books it, and refuses another under the same member and reference. At first a refused run used up its other references, as a tester saw; known ones are now compared first.
- **Not taken.** A key for each content would have the receiver book the correction as a second payment. Demanding `OrgnlMsgId` would pass over the answers of 0.2's receivers.
- **Left.** A run that lacks the earlier one's record, as under another account. No wait for a second answer is long enough.
- **Cost.** A payment that stays pending is sent again every 5 s, and ends with exit 1 after 60 s. A payer that cannot write its record sends nothing.
  A reference is used up even if its payment never left, and the folder only grows.
- **Test.** `…_takes_only_what_it_books_or_waits_for`, whose new steps failed without the fixes. `tests/system/examples/test_payer_reports_its_own_answer.py` removes the record, and is expected to fail.
- **Since 0.3.** Closed. The gateway refuses another payment under a key that it knows, whoever runs the payer, so `.payments-sent` is gone. `tests/system/examples/test_payer_reports_its_own_answer.py` holds.
