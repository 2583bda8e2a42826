# CP-5: An overloaded replica hung for ever at SIGTERM

- **Found by** a model tester.
- **Showed as** an idle process that answered nothing, and kept its port and its lock.
- **Cause.** Its stop followed from the order of drops. It joined the disk's thread, which waited for room in a queue that nobody read any more.
- **Fix.** The stop has an order: close the inputs, let the worker end its turn and its writes, and exit after 10 s at most. A replica that can give no snapshot says that it is stopping; an empty one had read as ok.
- **Test.** `tests/system/replicas/test_overloaded_replica_ends_on_sigterm.py`.
