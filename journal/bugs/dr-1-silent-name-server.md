# DR-1: A silent name server stopped the gateway's disk work

- **Found by** a model tester, by reading.
- **Showed as** questions and repeats that took 32 to 50 s, and 507 for a message to be stored.
- **Cause.** Each offer began a lookup that no timeout ends, in the pool of threads that also reads the log.
- **Fix.** All who wait for a name share one lookup, on a thread of its own. The tunnel has the same code. The last good addresses are not kept: a payment that is not sent is safe, and one to a former address may not be.
- **Test.** `tests/system/gateway_load/test_silent_name_server_holds_up_no_disk_work.py`.
