# CLI-2: The tunnel spliced two server connections into one client stream

- **Found by** an independent model tester.
- **Showed as** the first page of one statement, the rest of another, and an orderly end, when `tunnel serve` was
  restarted after the acknowledgement of an open was lost.
- **Cause.** The open was sent again under the same number after "session ended". The new process connected to the
  server again, and counted frames from 0.
- **Fix.** An open whose outcome is unknown is never repeated. Its number is reset and forgotten, and the waiting client
  gets a new one. No byte is read from or written to the client before an open is acknowledged, so nothing is lost. The
  frames are unchanged, and only the connecting end needs the fix.
- **Cost.** The server may see an extra connection, which is reset before its first byte.
- **Test.** `tests/system/tunnel/test_restart_never_splices_two_connections.py`.
