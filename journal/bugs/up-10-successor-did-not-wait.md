# UP-10: A successor with `--bind` exited in place of waiting

- **Found by** an independent model tester.
- **Showed as** "Address already in use" while the last gateway was stopping.
- **Cause.** It opened its sockets before it waited for the log.
- **Fix.** It waits for the log first. SIGTERM now ends that wait.
- **Cost.** A second copy of a running gateway says at once that it waits, but fails only after 2 minutes.
- **Test.** `tests/system/gateway_log/test_successor_waits_for_its_sockets.py`.
