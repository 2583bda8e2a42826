# EX-4: A booked payment was `rejected`

- **Found by** an independent model tester.
- **Showed as** 424 from the Python receiver for a payment that the Java one had booked in their common ledger.
- **Cause.** Both checked the file before they looked at the ledger, and recorded no rejection.
- **Fix.** One function decides every outcome, under the key's lock. An entry wins over any check, and a rejection is written to the key's row. The word sorts after every deadline, so an older receiver on that ledger will not book the key either.
- **Left.** An instance that cannot parse what another has booked says `acknowledged` with no pacs.002.
- **Test.** `python_keeps_a_ledger` and `java_keeps_a_ledger`.
