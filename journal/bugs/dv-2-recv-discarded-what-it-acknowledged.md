# DV-2: `tessa recv` acknowledged what it threw away

- **Found by** a model's review of the design, and shown on real processes.
- **Cause.** Without `--out` its line was what handed a message over, and had only 60 bytes of it.
- **Fix.** The line has all of it, in a form that can be read back, and is synced first if it goes to a file. `--discard` gives the short line.
- **Test.** `files/test_recv_acknowledges_only_what_it_keeps.py`.
- **Not taken:** to require `--out`, or to choose a folder. The first breaks every script that reads the lines, and the second fills a disk that nobody named.
- **My mistake (TA-3).** Only a line's first write kept to the deadline, which was enough for short lines. A model tester had a long one end 20 s late. Now each write does, and a line that is cut short is declined. The test is `files/test_recv_writes_no_long_line_late.py`.
