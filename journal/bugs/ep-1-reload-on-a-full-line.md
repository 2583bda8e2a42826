# EP-1: A policy reload on a full, thin line resets a tunnel's connections

- **Found by** an independent model tester.
- **Showed as** "the far end cannot be told" at about one reload in three, at 1 Mbit/s.
- **Cause.** By reading: the statement has 2 s, and waits behind the data frames that the reload has just queued again.
- **Fix.** None. It shows before [EP-6's fix](ep-6-reload-in-an-outage.md) (4 of 4 runs) and after it (2 of 2).
- **Not tried.** To send data frames with `Priority::Low`, so that all others pass them.
- **Cost.** None.
- **Test.** `tests/system/tunnel/test_reload_on_a_full_line_resets_nothing.py` expects the failure.
