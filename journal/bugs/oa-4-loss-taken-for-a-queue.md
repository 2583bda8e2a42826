# OA-4: Loss is taken for a queue wherever the delay is 5 ms over its least (open)

- **Found by** a model tester.
- **Showed as** "No fault found" from `doctor` for a link that lost 10%, over whole runs of 75 to 100 s. Its delay had risen by 20 ms (4 runs of 4), or had jitter (2 of 2). With no added delay it is named within 10 s.
- **Cause.** By reading: two reports in a row that take 5 ms over the floor count as a queue, and under traffic the floor rises by only 50 µs a second.
- **Untried fix.** Count loss as congestion only near the link's rate, or if it follows the load. Let congestion that lasts a minute raise an alarm.
- **Test.** `health/test_doctor_names_loss_on_a_line_that_has_got_longer.py` is expected to fail, with `--full`.
