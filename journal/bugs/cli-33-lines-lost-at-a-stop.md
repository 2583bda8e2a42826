# CLI-33, CLI-36, CLI-37: A stopped recv lost the lines that waited for its output

- **Found by** an independent model tester.
- **Showed as** 376 of 1,000 files saved and acknowledged, with no line, after SIGTERM with a reader that had stalled for over 10 s.
  Lines were also lost on a pipe that was closed, or full and non-blocking.
- **Cause.** The fix of CLI-30 sent a line to standard error only if it found no room to wait.
- **Fix.** Every line that does not reach standard output goes to standard error: when its write fails, and 3 s before a stop gives up.
- **Two gaps in that,** found by a second tester. Lines whose write failed went through the log's queue, which dropped 3,300 of 13,200 (CLI-36); the output's own thread now
  writes them. And Rust's `Stdout` kept the rest of a line that a full disk cut, and called it written (CLI-37); the lines now go to the descriptor.
- **Cost.** If the reader goes on in those 3 s, a line is in both places. If neither output is read, there is nowhere to put it.
- **Tests.** `a_receiver_that_is_stopped_while_its_lines_are_not_read_puts_them_on_standard_error`,
  `a_receiver_whose_output_is_closed_puts_its_lines_on_standard_error`, and `tests/system/files/test_recv_moves_waiting_lines_to_standard_error.py` and `tests/system/files/test_recv_keeps_the_line_that_a_full_disk_cuts.py`.
