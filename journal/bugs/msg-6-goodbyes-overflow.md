# MSG-6: Goodbyes overflowed the line

- **Found by** an independent model tester.
- **Showed as** about 4,000 unknown of 5,000 messages, sent after a receiver with 5,000 sessions had closed behind a
  line of 100 Mbit/s.
- **Cause.** All goodbyes left in one burst, three times in the same order, and none was confirmed.
- **Fix.** With [the knock](msg-7-goodbye-on-a-dead-path.md), a lost goodbye does no harm. They go to the most recent
  senders first, and are repeated only for those that have not said farewell.
- **Test.** `a_planned_stop_just_after_a_cut_leaves_nothing_unknown`, in which every goodbye is lost.
