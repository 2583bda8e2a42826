# GW-41: The examples booked whatever was not a bare pacs.002

- **Found by** an independent model tester. It is what GW-5 left.
- **Showed as** a ledger entry and "settled" for an empty body, half a payment, a cancellation, or a rejection in an envelope. The real payment then got 409.
- **Cause.** The test was "is not an answer", and a parse error counted as a payment.
- **Fix.** A payment is a whole, well-formed pacs.008 or pacs.009 with a transaction and no DOCTYPE. The payer checks its files so before it sends any.
- **Cost.** The examples carry no other bytes, and no payment in an envelope. They still check no schema.
- **Test.** `python_takes_only_what_it_books_or_waits_for`, and its twin for Java.
- **Since 0.3.** The tests are `python_keeps_a_ledger`, `python_goes_by_its_own_payments_status` and their twins.
