# STO-34: Hung disks at a core raised no alarm

- **Found by** an independent model tester. 0.2 does the same.
- **Showed as** nothing saved for 40 s while every replica said ok. Once, a reload on such a disk stopped the replica.
- **Cause.** Only a write that had ended could raise an alarm. A reload wrote `interfaces.json` on the main thread.
- **Fix.** A write that takes 10 s raises one. The reload's write has a thread of its own. A failed write is tried again
  each second also when nobody waits for it, so a full disk's alarm ends sooner.
- **Test.** `a_disk_that_hangs_raises_an_alarm`, and `tests/system/health/test_hung_disks_raise_an_alarm.py`. The reload has none.
