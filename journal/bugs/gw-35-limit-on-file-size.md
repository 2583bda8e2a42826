# GW-35: A limit on file size killed the gateway and `recv`

- **Found by** an independent model tester.
- **Showed as** a death by SIGXFSZ, with no log line, under `ulimit -f`. One large file from any member ended `recv --out`.
- **Cause.** Only the log's thread blocked the signal.
- **Fix.** The program blocks it before it starts a thread, so every write fails as on a full disk, a replica's too.
- **Test.** `tests/system/gateway_log/test_file_size_limit_gives_a_refusal.py`.
