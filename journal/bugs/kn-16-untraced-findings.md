# KN-16: Findings of the audit that were never traced

- **Found by** the independent audit of 0.1 and 0.2.
- **Showed as** `doctor` saying that a neighbour had no trusted certificate, 35 s after its domain's new keys (seed 9015).
- **Cause.** The connection of a dead replica stays open for half a minute, under the key that it had. One such connection was enough for the
  finding, although the member's other replicas were trusted. Killing one replica before new keys repeats it, for 32 s.
- **Fix.** The finding needs that no connection with that member is trusted.
- **Test.** `a_dead_replicas_old_key_is_not_held_against_its_member`; `a_neighbour_that_has_only_an_old_key_is_named` shows that the finding still comes.
- **Partial answers** for whole core sets came in each check-up of seed 12001; see [audit.md](../audit.md#since-02). A source counted as out of reach
  after 0.7 s even if its answer had come and was being verified. Now the question waits, or is told busy, and its retry gets the whole set.
  `an_answer_that_is_still_being_verified_makes_no_set_partial` failed without that. The audit has not been run since, so there may be a second cause.
- **Open.** Seed 12002 was not repeated, and 12003 only for 5.5 minutes, in which a flow again stayed on a lossy link.
  In the last run of 12001, with 9 lifted bans and 65 degraded links, no message was late outside a stall.
