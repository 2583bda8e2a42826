# OP-36: One `send` by root could keep a host from starting

- **Found by** an independent model tester. It came with hosts saving what they learn.
- **Showed as** "Permission denied" on a ban in the host's own folder.
- **Cause.** Root's process saved it under root's umask of 077.
- **Fix.** A public file that is written into another user's folder gets mode 0644 whatever the umask.
- **Test.** `repro/run OP-36`, which needs two users.
