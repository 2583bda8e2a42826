# EX-3: A bulk file hung the Java receiver, and one of 100 transactions got no answer (EX-7)

- **Found by** an independent model tester.
- **Showed as** minutes of CPU and `unknown` for 10,000 transactions; `too_long` in place of the pacs.002 for 100, in both languages.
- **Cause.** The report had an entry for each transaction, and Java walked the whole document for each.
- **Fix.** A file of several transactions is answered with one `GrpSts`.
- **Test.** `python_keeps_a_ledger` and `java_keeps_a_ledger`, with 10,001 transactions, and `examples/test_bulk_file_is_answered.py`, which goes through gateways and has the tester's 90 s.
