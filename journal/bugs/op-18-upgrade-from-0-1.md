# OP-18: A rolling upgrade from 0.1 loses messages (open)

- **Found by** an independent model tester.
- **Shows as** refused and unknown messages while hosts and replicas of 0.1 run beside later ones.
- **Cause.** Release 0.2 replaced the control and message protocols, and speaks only the new ones.
- **Not fixed.** That would mean keeping both protocols. The manual gives the steps of an upgrade with an outage, which loses nothing.
- **Test.** `tests/system/upgrades/test_rolling_upgrade_from_0_1_loses_nothing.py`, expected to fail. It needs release 0.1 as `tessa-0.1` beside the other binaries, and cannot tell without it.
