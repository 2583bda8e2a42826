# UP-7: A reload killed a router that was starting

- **Found by** an independent model tester.
- **Showed as** death by SIGHUP in the first 0.2 s, while a replica was silent.
- **Cause.** The signal was caught only after the replicas had been asked about the folder.
- **Fix.** It is caught first.
- **Test.** `tests/system/router/test_reload_spares_a_starting_router.py`.
