# UP-9: A running host went deaf, with no alarm, when `dispatched_ports` left out its port

- **Found by** an independent model tester.
- **Showed as** no payment either way, and `/health` ok or blaming a link.
- **Cause.** The port was checked only at the start.
- **Fix.** An alarm names the setting and the port.
- **Not chosen.** Refusing the folder. The routers have the new range anyway, and the host would also miss its next grant.
- **Left.** `doctor` does not know a running host's port.
- **Test.** `tests/system/health/test_host_outside_dispatched_ports_says_so.py`.
