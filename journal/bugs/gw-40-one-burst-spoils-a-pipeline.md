# GW-40: One crowded moment had a pipeline refused as timed out

- **Found by** an independent model tester, who tried the fix of GW-38.
- **Showed as** GW-34 again, with four requests of 100 KB under way.
- **Cause.** Once the window might have been shut, no look counted until the socket was empty, which it never was.
- **Fix.** Looks count again once nothing has come for two round trips with the window open. The client's kernel then holds nothing back.
- **Tried.** Judging that by two looks with the same count did not help: this client's next request comes just after each look. The kernel's age of the newest data does.
- **Test.** `tests/system/gateway_load/test_steady_pipeline_is_not_timed_out.py`, `a_pipeline_is_dated_by_its_depth_until_its_window_may_have_shut`.
- **Since 0.3.** Requests are no longer dated, so none can be taken for old. The unit tests are gone; `tests/system/gateway_load/test_steady_pipeline_is_not_timed_out.py` remains.
