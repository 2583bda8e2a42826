# CLI-16: At the limit on open files, waiting connections stalled the open ones

- **Found by** an independent model tester.
- **Showed as** no answer for 20 s on an open connection, under `ulimit -n 1024` with 1,050 clients.
- **Cause.** The pause after a failed accept was inside the loop that hands out every frame.
- **Fix.** Only accepting pauses, and a tunnel takes no more connections than its limit has room for.
- **Test.** `tests/system/tunnel/test_open_connections_keep_their_pace_at_the_file_limit.py`.
