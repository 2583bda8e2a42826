# UP-13: A gateway's stop could outlast the unit's `TimeoutStopSec`

- **Found by** an independent model tester.
- **Showed as** a kill after 5 minutes, which left 3 keys for the operator.
- **Cause.** Each late answer gives those behind it another minute, so a stop has no fixed bound.
- **Fix.** The unit sets none. The stop itself gives up a minute after the application's last answer.
- **Left.** A successor that is started by hand gives up after 2 minutes, with an error.
- **Test.** `test_unit_does_not_cut_a_stop_short.py` reads the unit, as the tester's script does. It runs no systemd.
