# PX-5: An unmounted `data/` got an empty log

- **Found by** a model tester. 0.4 does the same.
- **Showed as** a stored message that was confirmed with 202, and never sent once the volume was back.
- **Cause.** The sign that a host's folder had had a log was `data/payments`, which was on the missing disk.
- **Fix.** The empty file `had-log` beside the topology. A first log is begun unasked only if that can be written, and each start makes it if it is missing.
- **Not chosen.** Taking an empty `data/` for a missing disk refuses every first start on a fresh volume. Never beginning a log unasked would teach every script to give `--new-log`.
- **Cost.** A folder in which only `data/` is writable needs `--new-log` once. So does one whose `data/payments` was deleted; the tests that did so on purpose now delete the sign too.
- **Left.** A host's folder that is made anew at each start has no sign, and nor has one until its first start on this release.
- **Test.** `test_unmounted_data_folder_begins_no_log.py`, and `no_log_is_begun_unasked_while_all_of_data_is_missing`.
