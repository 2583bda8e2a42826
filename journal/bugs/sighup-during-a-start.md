# A SIGHUP in the first milliseconds of a start ended a daemon

- **Found by** the project's own records: it was a known issue of replicas. Routers and gateways had it too.
- **Cause.** Each installed its handler only after parsing its arguments, and all but the router after starting their logs and a runtime.
- **Fix.** `main` first blocks the signal. Once it knows that the command is a daemon, it ignores it until the handler is there.
  No reload is lost, since each daemon catches it before it reads a file that it reloads. The gateway read its TLS files earlier, and no longer does.
- **Left.** Between `exec` and `main` no code of ours runs, so only the parent can protect that moment.
- **Test.** `test_sighup_during_a_start_ends_no_daemon.py`, which failed before for router, replica and gateway. It starts no tunnel.
