# CLI-14: A tunnel froze when its log was not read

- **Found by** an independent model tester.
- **Showed as** all connections standing still, and no reaction to SIGTERM, after 272 logged resets.
- **Cause.** Each line was written, with a blocking call, by the thread that logged it. A tunnel has only one.
- **Fix.** The log writer of [RT-2](rt-2-unwritable-log.md).
- **Test.** `tests/system/tunnel/test_carries_on_while_its_log_is_not_read.py`.
