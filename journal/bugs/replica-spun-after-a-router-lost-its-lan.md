# A core's replica spun in bursts after a router had lost its LAN

- **Found by** a model tester. Its script was lost, and eight set-ups with one or two cores did not bring it back. Three cores, lookups by hosts at all of them, and random routers cut off did.
- **Showed as** 150 to 500 ms of processor in a second, at replicas of the other cores.
- **Cause.** Questions that waited for reports were told busy, and left their sets marked to be looked at. Once the reports came, the door called the worker for those sets again and again.
  The worker had no open question, so it never looked.
- **Fix.** The door calls only for work that the worker would do.
- **Tests.** The simulator now fails any replica whose deadline stays in the past. That alone found nothing, since it did not run the door again after the worker, as the daemon does.
  With that, `a_replica_rests_once_it_has_turned_away_all_that_waited_for_reports` and three other tests failed without the fix.
- **Wrong guesses.** QUIC's timers, and a send buffer that unresolved addresses had filled.
- **Cost.** None.
