# CR-2: A replica that was off during a change came back, spoke, and cut its member off

- **Found by** a model tester.
- **Showed as** no payments after a new link or forwarding key, and a drained link in 70 of 72 lookups.
- **Cause.** A replica compared its folder only with its own past. The first in the list spoke, whatever its siblings ran with.
- **Fix.** Heartbeats count the acts that have changed secrets, topology or settings. A replica that has heard a greater count does not speak or take calls while a sibling can, and raises an alarm after 10 s. A count and not the acts' ids, so that two branches cannot make all unable.
- **A speaker keeps its role for those 10 s,** or each rolling reload would change the speaker twice.
- **Test.** `tests/system/replicas/test_replica_that_missed_a_change_stops_no_payment.py`.
- **Left.** One that starts with no sibling in reach speaks with what it has.
