# FO-89: A line with a short queue left payments unknown

- **Found by** 3,000 payments a second on an only line that falls to 5 Mbit/s, with a queue of 5 ms which nobody reports.
- **Showed as** 11,000 to 11,500 unknown of 48,000, in eight flows of eight. Release 0.3 left 560 to 2,400, and refused the others.
- **Cause.** The limit was set in time, and ended 230 ms later: its loss of 94% [was taken for the link's own](../loss-without-delay.md#a-policer).
- **Fix.** No loss over 75% is, with or without a queue.
- **Test.** `tests/system/messages/test_line_with_a_short_queue_refuses_its_excess.py`, and `a_far_too_thin_line_with_a_short_queue_has_payments_refused`.
- **Left.** What leaves in the third of a second before the limit can be more than the line carries by its deadline.
