# OP-24: `pki digests` exited 0 though its list was not written

- **Found by** an independent model tester.
- **Showed as** a stolen-key runbook that revoked nothing, on a full disk, with every status 0.
- **Cause.** The list was printed like a remark, whose errors are dropped.
- **Fix.** Where the text is the result, a failed write is exit 2.
- **Test.** `digests_that_cannot_be_written_are_an_error`.
