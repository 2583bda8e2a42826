# AS-4: A replica restarted after a failed sync took unwritten bytes for saved

- **Found by** an independent model reviewer of what the code assumes of the system.
- **Showed as** a log of which most bytes were zeros after a remount, though the replica had reported no error since its restart.
- **Cause.** Linux reports a failed write-back once, and then counts the pages as clean. The new process read them from
  the cache, and took one more sync to make them durable.
- **Fix.** The first write after a start puts all that was read into a new file. It copies the entries as they were read,
  not the table, so that what a wrong clock or a missing TRC keeps out of the table stays on the disk. A new data folder's
  name is synced too.
- **Cost.** One copy of the log at each start. Without room for it, the replica acknowledges nothing and alarms.
- **Tests.** `what_a_start_has_read_is_written_again_before_anything_counts_as_saved`, and `tests/system/replicas/test_restart_after_a_failed_sync_serves_only_what_is_saved.py`, with a thin volume.
  That script first held on the old code: running routers kept the volume mounted in their namespaces, and its cache with it.
