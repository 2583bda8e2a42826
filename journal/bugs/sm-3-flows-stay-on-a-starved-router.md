# SM-3: Flows stay on a starved router although they have spares (open)

- **Found by** a model's study of slow machines.
- **Shows as** a few messages that wait up to 4.6 s or are refused, when a core router has 30% of its processor time and a trunk is cut. Four seeds of ten showed it ([the runs](../emulated-machines.md)).
- **Cause.** Logs show the router's limit holding the peer back. By reading, the choice of a path ignores limits, and a detour must first be unbarred. Two relaxations did not mend it.
- **Test.** `test_slow_machine_harms_only_its_own_flows.py` expects the failure in `slow/starved-router`, with `--full`. It plays up to ten seeds, so at that rate it misses once in 160 runs.
