# FO-8: A planned stop just after a cut left unknowns

- **Found by** an independent model tester.
- **Showed as** 20 unknown messages, sent 6 s after the receiver had closed.
- **Cause.** As for MSG-7: the goodbyes took the cut link, and the sender trusted a quiet session.
- **Fix.** See [the knock](msg-7-goodbye-on-a-dead-path.md).
- **Test.** `a_planned_stop_just_after_a_cut_leaves_nothing_unknown`.
