# CLI-33: A stopped recv lost the lines that waited for its output

- **Found by** an independent model tester.
- **Showed as** 376 of 1,000 files saved and acknowledged, with no line, after SIGTERM with a reader that had stalled for over 10 s.
  Lines were also lost on a pipe that was closed, or full and non-blocking.
- **Cause.** The fix of CLI-30 sent a line to standard error only if it found no room to wait.
- **Fix.** Every line that does not reach standard output goes to standard error: when its write fails, and 3 s before a stop gives up.
- **Cost.** If the reader goes on in those 3 s, a line is in both places. If neither output is read, there is nowhere to put it.
- **Tests.** `a_receiver_that_is_stopped_while_its_lines_are_not_read_puts_them_on_standard_error`,
  `a_receiver_whose_output_is_closed_puts_its_lines_on_standard_error`.
