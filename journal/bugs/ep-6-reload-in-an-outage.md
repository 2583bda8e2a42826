# EP-6: A policy reload during a short outage reset a tunnel's connections

- **Found by** an independent model tester.
- **Showed as** "the far end cannot be told" in about a quarter of the tunnels, just as the outage ended.
- **Cause.** A try that had spent its time in the outage was judged by data that came after it.
- **Fix.** The first data starts a new try, and only that one's failure resets.
- **Cost.** One more statement for each reload under traffic. The reset comes up to 2.25 s after that data, as it could before.
- **Test.** `tests/system/tunnel/test_reload_during_a_short_outage_resets_nothing.py`.
