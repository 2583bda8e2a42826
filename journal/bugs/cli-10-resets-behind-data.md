# CLI-10: On SIGTERM the resets waited behind data

- **Found by** an independent model tester.
- **Showed as** resets at the server after 39 s, with 32 uploads on 1 Mbit/s.
- **Cause.** The resets joined a backlog of many seconds, or were refused as busy, and got 1 s in all.
- **Fix.** The backlog is kept short (CLI-5), and a tunnel that stops waits for as long as its resets keep arriving.
- **Test.** `repro/tools/cli10_resets_at_sigterm_wait_behind_data.py`; the resets now come within 0.1 s.
- **Open again,** probably since [the sender's new limits](../limits.md). The script, unchanged, failed in 2 runs of 11, at one of its five stops each: no reset came for 39 s. Not traced. It is expected to fail.
