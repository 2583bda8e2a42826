# OP-37: The alarm of a conflicting TRC outlasted its cause

- **Found by** an independent model tester.
- **Showed as** `/health` at 503 in other domains until a reload, after a wrong `admit` had been corrected.
- **Cause.** Only a reload or the own domain's decision ended the alarm, and either did so whether or not the conflict had ended.
- **Fix.** The neighbour is asked for that TRC every 4 s. The alarm stands until it has not sent it for 14 s, or we hold it ourselves.
- **Cost.** That question and its answer, while there is a conflict.
- **Test.** `a_conflict_is_an_alarm_for_as_long_as_the_neighbour_has_that_trc`.
