# RT-11: A stalled reader of the log hung the router

- **Found by** an independent model tester.
- **Showed as** a healthy link that carried nothing, and no /health, after another link had flapped 209 times.
- **Cause.** Each line was written, with a blocking call, by the thread that logged it. Here that was the forwarding
  thread, with the board locked.
- **Fix.** The log writer of [RT-2](rt-2-unwritable-log.md).
- **Test.** `tests/system/router/test_forwards_while_its_log_is_not_read.py`, and `every_line_for_a_stalled_reader_is_kept_in_order_or_counted`.
