# EX-11: The manual's SQL called a booked payment `rejected`

- **Found by** an independent model tester.
- **Showed as** `rejected` from a DELETE for a lost log, where the ledger read the missing fingerprint as "".
- **Cause.** `fingerprint <> ''` is true, and the gateway took `conflict` as the answer to a question that named no message.
- **Fix.** The SQL has `nullif`. The gateway takes such a `conflict` for no answer, and asks again.
- **Test.** `tests/system/examples/test_void_without_a_fingerprint_rejects_nothing.py`.
- **The tester's script** reads the manual from its old place, and holds with the new one. Ours does the same, and also runs the SQL without `nullif`.
