# GW-48: The example payers call a settled payment rejected (partly fixed)

- **Found by** an independent model tester.
- **Shows as** an earlier run's `RJCT` and exit 1, for a corrected payment under the same reference that the bank has settled. The example receivers never reject.
- **Cause.** An answer was matched by its reference alone, and that of a stopped run can come after the next run's acknowledgement.
- **Fix.** An answer whose `OrgnlMsgId` is not the payment's `MsgId` is passed over. The same tester's lead is fixed with it: any status but `RJCT`, such as `PDNG`, counted as settled.
  Now only `ACSC`, `ACCC` and `RJCT` end the wait.
- **Left.** An answer that names no message, or a correction that keeps its `MsgId`: nothing then tells the two answers apart. No wait for a second answer is long enough.
  The payer would need a ledger of what it has sent, to refuse the reference, and that was not built.
- **Cost.** A payment that stays pending is sent again every 5 s, and ends with exit 1 after 60 s.
- **Test.** `…_takes_only_what_it_books_or_waits_for`, whose new step failed without the fix. `repro/run GW-48` is expected to fail.
