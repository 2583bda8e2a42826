# OP-19: `pki keys` and `host grant` did not sync what they wrote

- **Found by** an independent model tester, with strace.
- **Showed as** exit 0 with the forwarding keys, the internal key, a host's settings and every `--out` file only in the
  page cache. No command synced the parent of a folder that it had made.
- **Cause.** There were two ways to write a file, and the plain one did not sync.
- **Fix.** The `disk` crate is the one place that makes, replaces, removes and locks files, and it returns only once
  contents, name and new folders are synced. Drafts have random names, since two containers can share a PID. Only the
  lab asks for no syncs, by name.
- **Cost.** Two syncs a file.
- **Test.** `tests/system/certificates/test_pki_commands_sync_what_they_write.py` follows the system calls of every `pki` command that writes.
