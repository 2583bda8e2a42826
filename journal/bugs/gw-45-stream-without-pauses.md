# GW-45: One burst spoiled a pipeline that never paused

- **Found by** an independent model tester. It is what the fix of [GW-40](gw-40-one-burst-spoils-a-pipeline.md) left. 0.2 paid them.
- **Showed as** all payments under way refused as timed out, just after they were written and one timeout after a burst of 800 KB.
- **Cause.** After a crowded moment, only a pause showed that the client's kernel held nothing back. Each new byte renewed the doubt.
- **Fix.** The doubt also ends once the socket has not been crowded for 16 round trips and 250 ms. By then, what was held back has come, or has crowded it again.
- **Not taken.** Ending it after two round trips, pause or not, is one rule less. But a distant kernel starts slowly, so its old requests would be dated anew ([GW-38](gw-38-batch-paid-late.md)).
- **Cost.** None measured. Behind a link that is slower than the gateway, a request is dated by when it came, as it is if the socket was never crowded.
- **Test.** `a_stream_without_pauses_is_dated_again_unless_it_keeps_crowding_its_socket`.
  `a_pipeline_is_dated_by_its_depth_until_its_window_may_have_shut` demanded this bug: 3 s of doubt after one crowded look. Its socket is now crowded every 0.6 s, and it expects the same dates.
- **Since 0.3.** Requests are no longer dated, so none can be taken for old. The unit tests are gone; `tests/system/gateway_load/test_steady_pipeline_is_not_timed_out.py` remains.
