# GW-5: The examples booked answers as payments, swallowed payments, and booked after the deadline

- **Found by** an independent model tester.
- **Showed as** two receivers that answered each other without end, a payer that took a payment for its answer, and a
  payment booked 5 to 9 s after `ask_after` on a slow disk. Python and Java alike.
- **Cause.** Nothing looked at the document, and the deadline was checked before the wait for the disk.
- **Fix.** An answer is a document whose root is in the pacs.002 namespace. The receiver refuses those, and the payer all
  else. The deadline is checked just before the link. A second, different payment under a booked reference gets 409, where
  it used to be acknowledged and dropped. A new ledger's name is synced, and both listen with a backlog of 1,024.
- **What is left.** A pause of a second or more between that check and the link still books late. The standard libraries
  have no way to close that; a bank's ledger can check the time within its transaction.
- **Test.** `python_takes_only_what_it_books_or_waits_for` and its twin for Java; the script gw05c for the slow disk.
- **Since 0.3.** With `--ledger`, a late booking is no wrong answer: the ledger decides between it and its void. The tests are `python_keeps_a_ledger`,
  `python_goes_by_its_own_payments_status` and their twins.
