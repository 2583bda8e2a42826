# KO-3: `gateway audit --net` left out the logs that `--state` names

- **Found by** a model tester.
- **Showed as** exit 0 and no line for a booked payment, after a log had moved to another disk.
- **Cause.** The command did not read the host's notes.
- **Fix.** It prints those logs too, and a record that a log and its copy share only once. It names a noted log that is not there. That is no error, since a note outlasts a log that was deleted on purpose.
- **Test.** `gateway_log/test_audit_of_a_hosts_folder_has_all_its_logs.py`, which failed before.
