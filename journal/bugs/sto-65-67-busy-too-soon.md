# STO-65, STO-67: Short pauses kept lookups busy for ever

- **Found by** an independent tester of the fix for [KN-4](kn-4-late-replies.md).
- **Showed as** fresh lookups from a distant core that were never answered (STO-65), and as new hosts without paths while one core lacked its majority (STO-67).
  Both took only a replica that paused for 60 to 200 ms now and then.
- **Cause.** After any such wait, busy was said so soon that no question got old enough for a partial answer, or for a distant source's. Each retry starts at zero.
- **Fix.** A set remembers for 2 s that it has said busy, and takes the next question for a retry. A source's time ([1 s](sto-84-retry-outran-its-source.md)) counts over all tries, and a part in doubt
  or a round with a majority that was read for one try serves the next. The age that a question accepts is never stretched, and answers now count the round's age too.
- **Not chosen.** Letting a fresh question take what was read for an earlier one. A server cannot tell a gRPC retry from a new call, and that call may follow a save.
  Such questions keep the narrow margin instead, as do those around suspects, and retries for a whole shelf.
- **Cost.** While a source gives no answer, a new question for a set that has just said busy is answered in part at once.
- **Tests.** `a_replica_that_keeps_stalling_still_answers_in_part`, `a_replica_that_keeps_stalling_still_gives_fresh_answers_from_afar`, `tests/system/lookups/test_fresh_lookup_is_answered_despite_hiccups.py`, `tests/system/lookups/test_partial_answer_comes_despite_short_pauses.py`.
- **Left.** By reading, a fresh gRPC question stays busy while its replica keeps being run so late that three such waits and the source's round trip exceed 1.2 s.
