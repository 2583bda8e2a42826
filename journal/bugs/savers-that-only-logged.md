# Savers that only logged a failure

- **Found by** a model that reviewed the design.
- **Showed as** no fault yet. By reading: after a full disk a replica's copy of the acts stayed old, so its guard against restores was off, with no alarm. So did a CA's moves and the list of interfaces.
- **Cause.** Each file had a saver of its own, and only the one for TRCs tried again.
- **Fix.** That one now serves all: the newest write wins, is tried each second, and raises an alarm meanwhile.
- **Cost.** A start no longer waits for `interfaces.json`, and for the acts only 1 s.
- **Test.** `an_act_that_cannot_be_saved_raises_an_alarm_until_it_is`.
