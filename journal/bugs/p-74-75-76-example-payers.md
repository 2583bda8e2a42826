# P-74, P-75, P-76: The examples refused legal encodings, read another payment's status, and called a settled payment rejected

- **Found by** an independent model tester.

| Showed as | Cause | Fix |
| --- | --- | --- |
| Python called a file in Shift_JIS or GB2312 ill-formed | Its parser knows no such encoding | The text is decoded as its declaration says |
| In a report on two payments, any `RJCT` or `ACSC` counted | Statuses were gathered from the whole document | The entry that names this transaction decides, or else its group's |
| Exit 1 for a payment that a slow bank had settled | The payer sent a copy after 5 s, which the bank rejected as a duplicate | No copy is sent. A repeat ends at the payer's own gateway |
| The pacs.002 lacked `GrpHdr`, and gave the file's name as `OrgnlEndToEndId` | It was a fixed text | It is built from the payment, with the same bytes each time |

- **Decided.** An answer's key ends with the payment's. It cannot be the same: a member's keys are one set, so that would clash with the receiver's own payments, with
  another payer's, and with a second report. Matching by content alone would take a late `RJCT` for that of a correction that kept its `MsgId`.
- **Cost.** The example payer of 0.3 refuses these answers, so payers are replaced before receivers. A payer that is run again hears `acknowledged`, but no second status.
- **Test.** `python_goes_by_its_own_payments_status`, `python_keeps_a_ledger` and their twins. The tester's three scripts failed on 0.3 and pass, that of P-75 once its bank gives each report a key.
