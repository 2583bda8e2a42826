# TR-11: A confirmed ban was lost at a clean restart

- **Found by** an independent model tester.
- **Showed as** `ban` exiting 0, and no replica knowing of it after a restart a second later.
- **Cause.** The command took one replica's echo from memory for confirmation. The store wrote trust material 4 to 12 s later.
- **Fix.** A replica puts each new decision, from whatever source, as it does a segment. The command sends `save` and
  succeeds only on `saved`, which waits for a majority's disks. A minority still applies and spreads the decision.
- **Cost.** A sync for each decision at each replica. With no majority, or replicas of 0.2, the command exits 2 after up to 6 s.
- **Test.** `a_command_hears_that_a_ban_is_saved_only_once_it_is_on_disk`.
