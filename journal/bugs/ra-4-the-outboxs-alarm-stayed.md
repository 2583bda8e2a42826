# RA-4: The alarm of a full outbox outlasted its cause

- **Found by** a model tester.
- **Showed as** 503 from `/health`, with an empty outbox.
- **Cause.** Only a later body for that member ended it.
- **Fix.** The upkeep looks for room each second, and then tries a write of one byte.
- **Test.** `health/test_outbox_alarm_ends_once_there_is_room.py`.
