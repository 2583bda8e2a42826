# LG-4: A DELETE that came before its POST was forgotten, and the key was paid

- **Found by** a model tester.
- **Showed as** `not_sent` up to the year 9999, and a booking after `--keep`.
- **Cause.** The DELETE's deadline was dropped, and only verdicts took a repeat's.
- **Fix.** As for [LG-3](lg-3-paid-key-not-sent-once-forgotten.md). A DELETE counts as a deadline at least 7 days ahead.
- **Test.** `a_delete_that_comes_first_holds_until_the_deadline_of_its_post`.
- **Cost.** Deleted keys stay 7 days longer, also in a crowded log.
