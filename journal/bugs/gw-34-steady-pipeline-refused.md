# GW-34: A steady pipeline was refused as timed out, once every timeout

- **Found by** an independent model tester.
- **Showed as** 6 to 9% of payments "not sent", and a few unknown, for a client that kept over 64 KB under way on one connection. There was no fault. 0.2 paid them all.
- **Cause.** The fix of GW-1 dated waiting requests by the last moment at which the socket was empty, and this one never was.
- **Fix.** Each look at the socket notes how many bytes have come. A byte is dated by the last look at which it had not.
- **A wrong step.** That alone dates as fresh what has waited behind a shut window. The first version guarded only against a stalled gateway, and
  caused [GW-38](gw-38-batch-paid-late.md).
- **What is left.** A client that keeps more than a quarter of the socket's buffer unread is refused as before. The gateway cannot tell it from one whose requests are old.
- **Test.** `tests/system/gateway_load/test_steady_pipeline_is_not_timed_out.py`, and `a_pipeline_is_dated_by_its_depth_until_its_window_may_have_shut`.
- **Since 0.3.** Requests are no longer dated, so none can be taken for old. The unit tests are gone; `tests/system/gateway_load/test_steady_pipeline_is_not_timed_out.py` remains.
