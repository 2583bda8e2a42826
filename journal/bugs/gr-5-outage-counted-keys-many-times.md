# GR-5: An application's outage counted each payment as 11 keys

- **Found by** an independent model tester.
- **Showed as** a `tessa_gateway_log_fill_ratio` of 10,989 keys for 999 payments. Since the index is on the disk, that refuses payments only while the index cannot be written.
- **Cause.** The limit counted final records, and each offer that is not taken adds one. Memory, which it guards, goes by keys.
- **Fix.** A key counts once for each segment in which it ends, in memory and in the segment's summary. The members' shares of the disk still go by records, which do take it.
- **Tests.** `a_key_that_ends_many_times_takes_the_room_of_one`, and [the tester's case](../../tests/system/gateway_load/test_outage_of_an_application_uses_up_no_keys.py).
- **Cost.** `N.keys` has a new layout, so older ones are made again from their segments when they are next needed.
