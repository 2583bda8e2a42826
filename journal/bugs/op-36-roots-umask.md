# OP-36, OP-38: One `send` by root could keep a host from starting

- **Found by** an independent model tester. It came with hosts saving what they learn.
- **Showed as** "Permission denied" on a ban in the host's own folder.
- **Cause.** Root's process saved it under root's umask of 077.
- **Fix.** A public file gets mode 0644 whatever the umask; its folder's mode says who may read it.
- **Tried.** Doing so only in another user's folder. A second tester found that this misses a folder that root owns and a host's user reads (OP-38).
- **Test.** `tests/system/files/test_send_as_root_leaves_a_users_folder_readable.py` and `tests/system/files/test_send_as_root_leaves_roots_folder_readable.py`, which need two users.
