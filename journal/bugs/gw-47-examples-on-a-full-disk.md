# GW-47: The examples failed on a full disk

- **Found by** an independent model tester.
- **Showed as** a Python payer that ended at its first "not sent", and a receiver that answered no repeat of a booked payment, while standard error could not be written.
  In both languages a repeat also failed while the ledger's disk was full.
- **Cause.** `print` raises. And a repeat was written to a draft before the entry was looked for.
- **Fix.** The log drops what it cannot write, and a repeat is only compared with its entry.
- **Test.** `python_takes_only_what_it_books_or_waits_for`, and its twin for Java.
- **Since 0.3.** The tests are `python_keeps_a_ledger`, `python_goes_by_its_own_payments_status` and their twins.
