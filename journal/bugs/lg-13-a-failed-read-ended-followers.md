# LG-13: A passing read error ended stored messages that follow another

- **Found by** a model tester.
- **Showed as** 55 of 300 `not_sent`, with "Input/output error".
- **Cause.** A failed read and a failed lead were both a `String`.
- **Fix.** The lead is read again each second. The `reason` says if it cannot be read, or is not in the log.
- **Test.** `a_lead_that_cannot_be_read_for_a_while_only_delays_its_followers`.
- **Left.** A lead that was forgotten before its follower came cannot be told from one that is still to come, so it is waited for.
