# CP-1: A confirmed name was lost when replicas restarted

- **Found by** a model tester.
- **Showed as** two commands that both succeeded, and one service gone.
- **Cause.** The turn was in memory, and no save checked it.
- **Fix.** Turns are deleted. A command claims a date on disk, and reads again after its save; a later claim makes it begin anew.
- **Test.** `tests/system/names/test_confirmed_name_outlasts_restarts_during_its_change.py`.
