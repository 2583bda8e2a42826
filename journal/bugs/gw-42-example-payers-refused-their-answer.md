# GW-42: The example payers refused their answer if the receiver's ISD-AS was spelt another way

- **Found by** an independent model tester.
- **Showed as** "no answer" after 60 s for a payment to `1-FF00:0:20` that was booked and answered.
- **Cause.** Members were compared as text.
- **Fix.** They are compared as numbers.
- **Test.** `python_takes_only_what_it_books_or_waits_for`, and its twin for Java.
- **Since 0.3.** The tests are `python_keeps_a_ledger`, `python_goes_by_its_own_payments_status` and their twins.
