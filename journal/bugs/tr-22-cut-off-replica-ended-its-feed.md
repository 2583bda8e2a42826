# TR-22: A replica that was cut off told a starting host that it had all the news

- **Found by** an independent model tester of the fix for [TR-8](tr-8-host-missed-a-revocation.md).
- **Showed as** a revoked host's payments accepted in a third of a receiver's starts.
- **Cause.** A replica withheld the end of its feed only until it had first caught up.
- **Fix.** Whenever it lacks a majority it says `unsure`, and the host calls the next replica at once.
- **Test.** `a_replica_that_is_unsure_settles_nothing_and_holds_up_nothing`, and `tests/system/revocation/test_cut_off_replica_does_not_vouch_for_its_news.py`.
