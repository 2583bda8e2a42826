# PX-10: Duplicates hide a lossy link (open)

- **Found by** a model tester.
- **Showed as** a reported loss of 0.04% or less on a link that lost 2% and doubled 5 to 20%. Every payment was booked once.
- **Cause.** By reading: loss is sent less received, and a duplicate counts as received.
- **Untried fix.** Count a bundle's number once, or report duplication when more has come than was sent.
- **Test.** `health/test_duplicates_hide_no_lossy_link.py` is expected to fail.
