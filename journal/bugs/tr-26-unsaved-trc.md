# TR-26: A replica that could not save a TRC in its folder only logged that

- **Found by** reading the code for successes that come before durability.
- **Showed as** a `certs/` without the new TRC, for good, while /health said ok. The store had it.
- **Cause.** The write was tried once, and nothing waited for it.
- **Fix.** It is repeated each second, with an alarm meanwhile.
- **Test.** `a_trc_that_cannot_be_saved_raises_an_alarm_until_it_is`.
