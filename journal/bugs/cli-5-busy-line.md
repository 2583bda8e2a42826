# CLI-5: A busy line reset tunnel connections

- **Found by** an independent model tester.
- **Showed as** resets of three in four uploads, and of idle connections, with 128 uploads on 2 Mbit/s.
- **Cause.** Each connection judged the peer by its own pings, which the endpoint refused as busy behind up to 32 data
  frames a connection.
- **Fix.** One record for each peer says when it last acknowledged anything, and only that ends connections. Data is
  read from the sockets in turns, and no faster than frames are acknowledged within 300 ms, so other frames find a short
  backlog.
- **Tried first.** Starting at 128 KiB made the first frames so slow on a thin, long line that their delay passed for
  the line's own, and the backlog reached 1.2 s. It starts at one frame.
- **Cost.** None seen: one download over a lab's unlimited links ran at 1,462 to 1,656 Mbit/s, against 1,504 to 1,582
  (three each, on a busy machine).
- **Test.** `tests/system/tunnel/test_busy_line_resets_nothing.py`, and
  `a_line_is_filled_and_the_backlog_stays_under_a_second` for the pacing.
