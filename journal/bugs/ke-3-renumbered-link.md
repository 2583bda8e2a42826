# KE-3: A link that its parent had renumbered carried no beacon

- **Found by** a model tester, whose child replica missed the millisecond for which the link was down.
- **Showed as** a link that was in no answer 150 s later, with no alarm.
- **Cause.** The child's connection lived on, and the parent still knew it by the old number. That a connection fits its link was checked only when it opened.
- **Fix.** It is checked at every reload too.
- **Test.** `tests/system/lookups/test_renumbered_link_carries_beacons.py`, which failed without the fix.
- **Cost.** None.
