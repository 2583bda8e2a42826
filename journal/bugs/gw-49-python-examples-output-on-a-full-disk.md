# GW-49: The Python example still failed on a full disk if its output went to the log too

- **Found by** an independent model tester of the fix for GW-47.
- **Showed as** a receiver that ended at its start, and a payer that stopped after its first payment.
- **Cause.** Two calls of `print` were left, and raised.
- **Fix.** They write as the log does.
- **Cost.** Answers that cannot be printed are lost, as in Java. The exit code still tells whether all were settled.
- **Test.** The last step of `python_takes_only_what_it_books_or_waits_for`.
