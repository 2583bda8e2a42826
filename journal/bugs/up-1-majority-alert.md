# UP-1: The alert for a lost majority was silent when it was lost, and fired when it was not

- **Found by** an independent model tester.
- **Showed as** 0 at the last replica of three, and 1 at the second of two.
- **Cause.** It read `tessa_store_partial`, which says how the last start's catching up went. Its test had made-up series.
- **Fix.** `tessa_store_majority` says whom the replica hears now.
- **Test.** `tests/system/health/test_majority_alert_follows_the_replicas.py`, which applies the shipped rule to real replicas.
