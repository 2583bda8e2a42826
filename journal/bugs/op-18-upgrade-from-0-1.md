# OP-18: A rolling upgrade from 0.1 loses messages (no longer supported)

- **Found by** an independent model tester.
- **Shows as** refused and unknown messages while hosts and replicas of 0.1 run beside later ones.
- **Cause.** Release 0.2 replaced the control and message protocols, and speaks only the new ones.
- **Not fixed.** That would mean keeping both protocols. A release now [works only beside the last one](../upgrades.md), so the test and the manual's steps are gone.
  What 0.1 has stored still opens: `crates/control/tests/upgrade.rs`.
