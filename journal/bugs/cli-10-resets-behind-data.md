# CLI-10: On SIGTERM the resets waited behind data

- **Found by** an independent model tester.
- **Showed as** resets at the server after 39 s, with 32 uploads on 1 Mbit/s.
- **Cause.** The resets joined a backlog of many seconds, or were refused as busy, and got 1 s in all.
- **Fix.** The backlog is kept short (CLI-5), and a tunnel that stops waits for as long as its resets keep arriving.
- **Test.** `tests/system/tunnel/test_resets_at_a_stop_overtake_data.py`; the resets now come within about a second.
- **It came back** with [the sender's new limits](../limits.md), at about one stop in fifty. Resends and a trial's probes kept the line full, since neither waited for its limit.
  A tunnel that stops [now abandons its data, and probes keep to the limit](../loss-without-delay.md#a-tunnels-resets). The tests are `last_words_do_not_wait…` and `the_probes_of_a_trial…`.
