# RE-2: After a rollback, GET gave an earlier try's `not_sent`

- **Found by** a model tester.
- **Showed as** `not_sent` for a key whose later try was booked, for 37 keys in 13 of 41 runs of a record.
- **Cause.** An ended record was told as it stood, although the log may have lost its successor.
- **Fix.** The replicas now find most rollbacks out. For the rest, a GET or a repeat of a `not_sent` from before the log's [epoch](rb-1-rolled-back-receiver.md) voids that try again at its instances. A verdict is recorded and told, and an open try gives `unknown`.
- **Cost.** After a reboot, each such request takes two round trips, or 1 to 5 s while an instance is down.
- **Test.** `test_rolled_back_disk_tells_no_earlier_trys_outcome`.

**This is not exact.** If the instance that has the later try is silent, or has it open behind an earlier void, the reply is still the earlier try's `not_sent`, with that try's deadline.
The strict rule would answer `unknown`. After each reboot it would take back every `not_sent` whose receiver is down, and for good where that is gone, so it was not taken.
