# GW-56: One crowded moment had a paced local pipeline refused for good

- **Found by** an independent model tester. The fix of [GW-50](gw-50-tail-of-a-batch.md) caused it.
- **Showed as** about 705 of 1,160 payments refused as timed out, 0.3 s after they were written with a timeout of 5 s.
- **Cause.** No look counted while the client's kernel had any byte unsent, however new.
- **Fix.** The look notes how many bytes that kernel has been given. Those past them are no older than the look.
- **Test.** `what_a_local_client_writes_behind_its_backlog_is_not_as_old`.
- **Since 0.3.** Requests are no longer dated, so none can be taken for old. The unit tests are gone; `tests/system/gateway_load/test_steady_pipeline_is_not_timed_out.py` remains.
