# VN-3: A gateway's `/health` was ok while its names had lapsed

- **Found by** a model tester.
- **Showed as** 200 from `/health`, while every payment by name got 507.
- **Cause.** Only replicas raised that alarm, and the payer's may be what is down.
- **Fix.** A gateway raises it while it has no word on a name that it has paid, or been paid by, in the last 30 to 60 minutes. An alarm for every lapsed domain would have paged members that have no dealings with it.
- **Test.** `tests/system/names/test_receiver_checks_its_name.py`, for both ends.
- **Left.** `tessa name show` prints what the replicas hold, and does not say whether it has lapsed.
