# FO-14: An idle host probed without end while all its paths were slow

- **Found by** an independent model tester.
- **Showed as** one datagram each round trip, long after the last message.
- **Cause.** A slow current path always has a faster one to try, and is not measured again without messages.
- **Fix.** A peer with no message for 3 s runs no trial.
- **Test.** `an_idle_host_is_silent_although_all_its_paths_are_slow`.
