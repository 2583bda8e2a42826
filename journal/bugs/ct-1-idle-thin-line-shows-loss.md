# CT-1: An idle thin line shows loss that its router causes (open)

- **Found by** a model tester.
- **Showed as** a `tessa_link_loss_ratio` of 1.3 to 2.9% on a sound line of 128 kbit/s, in 3 runs of 3. No alarm was raised.
- **Cause.** By reading: up to 50 copies of a report leave in one burst, and overflow a short queue. The far end counts no queue in a step with under 8,000 bytes, so it blames the line.
- **Untried fix.** Number the copies, and do not count what a train loses at its tail. Or space them out.
- **Test.** `router/test_idle_thin_line_shows_no_loss.py` is expected to fail.
