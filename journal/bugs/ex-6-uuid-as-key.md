# EX-6: The receivers rejected a UUID as the key

- **Found by** an independent model tester.
- **Showed as** 424, for good, for a sound payment.
- **Cause.** The key was a file's name, of up to 35 characters.
- **Fix.** Names have up to 64, and any other key is filed under its digest.
- **Test.** `python_keeps_a_ledger` and `java_keeps_a_ledger`.
