# GW-38: A pipelined batch was paid long after its timeout

- **Found by** an independent model tester, who tried the fix of GW-34.
- **Showed as** payments with a timeout of 5 s that were delivered 14 to 39 s after a local client had written them all. 0.2 did the same, and GW-34's fix brought it back.
- **Cause.** A byte was dated by when the gateway's window let it in, while megabytes waited in the client's kernel.
- **Fix.** A look at the socket dates later bytes only while the window cannot have been shut since the socket was empty. The socket asks for a buffer of 1 MiB,
  so that a usual pipeline fits. Counting the time between looks, GW-34's guard, is gone.
- **Cost.** The buffer no longer grows by itself past that, which limits one connection to about 1 MiB a round trip.
- **Test.** `tests/system/deadlines/test_pipelined_batch_is_not_paid_late.py`, `a_pipeline_is_dated_by_its_depth_until_its_window_may_have_shut`.
- **Since 0.3.** Closed by voids, as [GW-24](gw-24-request-held-up.md) is; that fix and its unit test are gone. The scripts of GW-38, GW-50 and GW-59 hold.
