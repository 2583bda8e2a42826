# VP-5: The earlier release started on a log whose records it could not read

- **Found by** an independent model tester.
- **Showed as** 507 for the newer keys, and `/health` ok.
- **Cause.** Records had a new version, and `head` did not.
- **Fix.** A start writes version 2, which the earlier release refuses.
- **Cost.** There is no way back for a log.
- **Test.** The tests in `log/tests/releases.rs`.
