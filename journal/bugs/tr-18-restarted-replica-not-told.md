# TR-18: A restarted replica went up to 14 s without its neighbours' news

- **Found by** an independent model tester.
- **Showed as** a replica with an empty disk that said ok and listed no ban.
- **Cause.** Only the end that dialled made offers, and the neighbour took its connection to the old process for open.
- **Fix.** A second after any connection opens, the dialler compares digests on it, and the other end does so on its own, which
  shows whether that still stands.
- **Test.** `tests/system/revocation/test_restarted_replica_is_told_of_a_ban.py`.
