# MSG-2: After a crash, recovery took 0.25 s for each idle session

- **Found by** an independent model tester.
- **Showed as** a first delivery 10 s after the successor had opened, with 40 idle sessions.
- **Cause.** Each probe of the search was refused in another idle session, whose successor was dropped before its hello,
  so no answer ended the search.
- **Fix.** That successor greets while its peer is searched for. A welcome with another host key retires all older
  sessions with the host.
- **Test.** `idle_sessions_do_not_delay_the_return_of_a_crashed_host`.
