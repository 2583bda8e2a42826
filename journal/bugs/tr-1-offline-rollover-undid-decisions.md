# TR-1: A rollover from an offline folder undid a ban or a withdrawal

- **Found by** an independent model tester.
- **Showed as** a banned member paying again after another root holder's rollover, and an offline withdrawal being ignored.
- **Cause.** Decisions were ordered by their TRC first, so signing a stale one again promoted it.
- **Fix.** They are ordered by time, which signing again keeps. The TRC came first so that a removed root could not have the
  last word; now no decision may be dated over a century ahead, and a command dates its own after the last that it knows.
- **Not chosen.** Ordering by the TRC that a decision was first made under. An offline folder does not know the newest TRC,
  and decisions that 0.2 signed again do not say which it was.
- **Cost.** An offline decision depends on that machine's clock. If it loses to one dated in the future, replicas raise an alarm.
  Replicas of 0.2 keep the old order until they are upgraded.
- **Test.** `only_a_later_decision_changes_one_in_any_order_of_events` fails with the old order.
