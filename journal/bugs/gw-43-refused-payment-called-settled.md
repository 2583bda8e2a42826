# GW-43: An example payer called a refused payment settled

- **Found by** an independent model tester.
- **Showed as** ACSC and exit 0 for 900 EUR, where the ledger had 100 EUR under that reference. The answer was the earlier run's, and came late.
- **Cause.** An answer names only the reference, and the payer took it even if its own payment had not been acknowledged. It did not read the status either.
- **Fix.** An answer counts only once the payment is acknowledged, which the receiver does only for the bytes that it has booked. `RJCT` gives exit status 1.
- **Not chosen.** A digest in the answer: the receivers of 0.2 send none.
- **Cost.** A payment whose receipt is lost is sent again, although its answer has come.
- **Test.** `python_takes_only_what_it_books_or_waits_for`, and its twin for Java.
- **Since 0.3.** The tests are `python_keeps_a_ledger`, `python_goes_by_its_own_payments_status` and their twins.
