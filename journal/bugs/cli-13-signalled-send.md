# CLI-13: A signalled `send` said nothing of the file in flight

- **Found by** an independent model tester.
- **Showed as** exit 143 and one line for three files, of which the second had been delivered.
- **Cause.** No signal was caught.
- **Fix.** The file in flight has 2 s to end, and is then unknown, with its time to ask. The rest are not sent. Files are
  read on another thread, since a pipe may never end. `recv` lets its present message end and closes its endpoint. Either
  exits after 10 s if it is stuck.
- **Test.** `a_send_that_is_stopped_prints_a_line_for_each_file`.
