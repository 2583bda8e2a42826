# CLI-32: What a server writes before it resets at once can be lost (open)

- **Found by** an independent model tester.
- **Shows as** 59 of 400 clients of a tunnel getting the reset without the line before it.
- **Cause,** from reading. `connect_from` takes a reset that comes before it has looked for a failed connection.
- **Not tried yet.** Read such a socket to its end.
- **Test.** `repro/run CLI-32`, expected to fail.
