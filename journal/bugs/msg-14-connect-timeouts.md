# MSG-14: `connect` took another call's timeout

- **Found by** an independent model tester.
- **Showed as** a call with 10 s that failed after 0.4 s, because a call with 0.3 s for the same receiver overlapped it.
- **Cause.** A session had one deadline for `connect`, and one event answered all callers.
- **Fix.** A session keeps each call's deadline, and each call gets an event of its own.
- **Test.** `each_connect_tries_for_its_own_timeout`.
