# MSG-27: A message that a slow lookup had made too late was refused as "busy"

- **Found by** two independent model testers, while replicas were stale.
- **Showed as** "too much is waiting to be sent" for a host's only message.
- **Cause.** A message with no time left for a resend was always refused in those words, whatever it had waited for.
- **Fix.** If it has spent most of its wait without paths, it says that no path server answered in time.
- **Test.** `a_message_that_a_slow_lookup_has_made_too_late_says_so`.
