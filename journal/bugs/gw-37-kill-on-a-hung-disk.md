# GW-37: A kill while the audit disk hung still left lines without networks

- **Found by** an independent model tester, who tried the second fix of [KN-18](kn-18-refusals-without-a-line.md).
- **Showed as** null for every delivered payment, after a disk had hung for 4 s and the gateway was killed.
- **Cause.** A message gave up its page once its client had been answered, though the log did not have its final line.
- **Fix.** The final line holds the page until the log has it.
- **Test.** `tests/system/gateway_log/test_kill_on_a_hung_disk_loses_no_networks.py`.
- **Since 0.3.** Nothing is kept in `/dev/shm`. The log has the networks, and a key that settles gets those that its receiver recorded.
