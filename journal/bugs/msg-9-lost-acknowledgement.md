# MSG-9: A lost acknowledgement was never asked for again

- **Found by** an independent model tester.
- **Showed as** an unknown message, acknowledged during 0.6 s of loss, behind 1,000 that the application was still
  working on.
- **Cause.** The sender asked about the oldest 80 only, over and over.
- **Fix.** It asks about those that have waited longest for their question, and an answer repeats the session's other
  verdicts as far as its packet has room.
- **Test.** `a_lost_acknowledgement_is_asked_for_behind_many_slow_ones`.
