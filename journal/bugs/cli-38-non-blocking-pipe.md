# CLI-38: Lines were lost on a non-blocking pipe whose reader was late

- **Found by** an independent model tester.
- **Showed as** lines for only 730 of the 1,500 files that `recv --out` had saved, under a parent that left the pipe non-blocking, as Node does.
- **Cause.** Every writer took EAGAIN for a failure.
- **Fix.** The commands and the logs write through one pair of functions, which wait for room.
- **Test.** `tests/system/files/test_recv_waits_for_a_non_blocking_pipe.py`.
