# KO-5: With `--state` left out, a trial log of the last build was taken

- **Found by** a model tester.
- **Showed as** `not_sent` for a booked key.
- **Cause.** A named log counted against a default one only if its head said that it had replaced that. An upgraded one cannot, nor can one whose disk is not mounted.
- **Fix.** A named log that fits as well stops such a start, unless the default one has replaced it.
- **Test.** `upgrades/test_log_that_the_last_release_left_behind_is_not_taken.py`, which failed before.
