# GW-49: The Python example still failed on a full disk if its output went to the log too

- **Found by** an independent model tester of the fix for GW-47.
- **Showed as** a receiver that ended at its start, and a payer that stopped after its first payment.
- **Cause.** Two calls of `print` were left, and raised.
- **Fix.** They write as the log does.
- **Cost.** Answers that cannot be printed are lost, as in Java. The exit code still tells whether all were settled.
- **Test.** The last step of `python_takes_only_what_it_books_or_waits_for`.
- **Since 0.3.** The tests are `python_keeps_a_ledger`, `python_goes_by_its_own_payments_status` and their twins.
