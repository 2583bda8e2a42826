# UP-4: A gateway's `/health` said ok in three states in which no payment passed

- **Found by** an independent model tester.
- **Showed as** 200 with no application, during a stop, and with all of its member's links down.
- **Cause.** The application was tried only after a message had failed. The stop's alarm began after the deliveries. Nothing looked whether a path was left.
- **Fix.** The page tries the application unless a connection to it was made in the last 5 s. The stop's alarm begins at the signal. A third is raised while a link of its own member is down and no cached path is usable.
- **Left.** A gateway that sends nothing has no paths, and so does not notice that its member is cut off.
- **Test.** `tests/system/health/test_gateway_that_passes_no_payment_says_so.py`.
