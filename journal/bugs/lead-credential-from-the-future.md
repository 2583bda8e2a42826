# A credential that was dated in the future outranked its renewal

- **Found by** reading the code.
- **Showed as** sessions that lapsed and had to be opened again when a host's former grant ended, if its clock had been over an hour ahead.
- **Cause.** A peer kept the credential with the later date, and so passed over the renewal.
- **Fix.** One whose date has not come gives way to any other that holds.
- **Cost.** None.
- **Test.** `a_credential_from_a_clock_that_was_ahead_does_not_outrank_its_renewal`.
