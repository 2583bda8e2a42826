# EX-1: The Java ledger took a disk error for "not booked"

- **Found by** an independent model tester.
- **Showed as** `not_sent`, for good, for a booked payment whose file gave EIO while the gateway asked.
- **Cause.** `Files.exists` is false on any error. Python's `Path.exists` hides some too.
- **Fix.** Both read the file, and take only "no such file" for absent. After any other error there is no reply, and the gateway asks again.
- **Test.** `python_keeps_a_ledger` and `java_keeps_a_ledger`, with an entry that is a loop of links.
