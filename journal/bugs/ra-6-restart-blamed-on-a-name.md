# RA-6: A restart was blamed on a name

- **Found by** a model tester.
- **Showed as** "no member is known to have the BIC", in replies and the audit record.
- **Cause.** Open tries are taken up before the names are heard, under a stand-in that gave this answer.
- **Fix.** The stand-in says that nothing is heard. Only a try that is still offered takes its reason from its name, and one that a restart ends says so. See [the design](../where-a-name-leads.md).
- **Test.** `test_restart_blames_no_name.py`, in `tests/system/names`.
