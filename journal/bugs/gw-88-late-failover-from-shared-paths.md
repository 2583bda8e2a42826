# GW-88: Leaving the shared paths took 1.9 s

- **Found by** a model tester, and again by this test in a draft of 0.4.
- **Showed as** a payment that arrived after 1.9 s, in 12 runs of 36, when every path that the receiver allows began to drop large packets. 4f7809c1 had none in 24.
- **Cause.** The draft's [attempt at PAY-9](../keeping-to-shared-paths.md), which kept the other paths out of the search while a doubt lasted. That was shown by taking it out, and nothing else.
  Which of its steps lost the time was not traced. The simulator never showed it.
- **Fix.** The attempt was reverted, and is kept as [a patch](../patches/doubts-that-must-last.patch). A second version holds this test.
- **Test.** `tests/system/policy/test_payments_leave_a_failed_path_that_both_ends_allow.py`. Its script held 72 runs of 72, on a busy machine.
