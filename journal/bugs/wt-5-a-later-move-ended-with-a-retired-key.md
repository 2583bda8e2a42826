# WT-5: Revoking a retired key undid a move that was made under the next

- **Found by** an independent model tester of [the fix for AD-5](ad-5-key-retired-before-its-revocation.md), which caused it. No release has it.
- **Showed as** a service's former address paid, with no thief.
- **Cause.** A list that adopted one service from a replica's folder inherited that key, and ended whole. The replicas then went back to the list of the last export.
- **Fix.** Such a list marks the services that its publisher has said, and how many of its keys that word rests on. The replicas sign that part again.
- **Not chosen.** To have every service that differs lead nowhere: the operator's confirmed move would still be lost.
- **Left.** What an earlier release has published since the last export has no marks, so the exported list comes back, with an alarm. The upgrade steps ask for an export first.
- **Cost.** A bit for each service. The adopted ones lead nowhere until they are published again, and no alarm says so.
- **Test.** `test_ending_a_retired_key_undoes_no_move_under_the_next.py`, which failed before.
