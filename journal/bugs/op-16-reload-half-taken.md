# OP-16: A reload with a wrong file was half taken

- **Found by** an independent model tester.
- **Showed as** a drain applied and a damaged ban passed over, with /health ok; and a router taking another `isd_as` that its replicas refused.
- **Cause.** The folder was checked only against itself, and errors in adding it were dropped.
- **Fix.** A reload is tried on a copy of the trust store first. After a start, each decision in `certs/` that is not in force
  raises an alarm, and one bad file no longer keeps the others out. Routers refuse another `isd_as`.
- **Tests.** `a_damaged_decision_is_an_error_and_the_others_still_count`, and `tests/system/reloads/test_replica_refuses_a_wrong_trust_file_whole.py` and `tests/system/reloads/test_wrong_isd_as_is_refused_by_all.py`.
