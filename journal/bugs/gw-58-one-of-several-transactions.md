# GW-58: The example payers called a payment settled while one of its transactions was pending

- **Found by** an independent model tester.
- **Showed as** exit 0 for a pacs.008 of two transactions, of which the bank then rejected the second. 0.2 did the same.
- **Cause.** Any final status in an answer ended the wait.
- **Fix.** A reference stands for one transaction, so the payers refuse a file of several before they send anything.
- **Cost.** Such a file must be split. The receivers still book one.
- **Test.** `…_takes_only_what_it_books_or_waits_for`.
