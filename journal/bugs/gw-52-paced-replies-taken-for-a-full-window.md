# GW-52: A closed client with a small window was paid late

- **Found by** an independent model tester.
- **Showed as** 3 to 8 of 150 payments delivered 4.8 s after their clients had closed during an outage. They had left replies unread, and read them just before. 0.2 paid 146.
- **Cause.** A window counted as full if nothing was under way and it was smaller than all that waited. That is also so for a moment after it opens,
  until the gateway's kernel, which paces, sends the next segment.
- **Wrong guess.** That [GW-46](gw-46-small-receive-buffer.md)'s fix had caused it. The code before that paid 3 of 150: the rule is GW-33's.
- **Fix.** A window is full only if not even one segment fits. The tester's script then paid none of 600.
- **Cost.** A request in doubt may wait for that segment.
- **Test.** `replies_that_wait_only_for_their_pace_do_not_show_that_the_client_is_there`.
- **Since 0.3.** Requests are no longer dated, so that fix and its tests are gone. A client that gives up voids its key: see [GW-24](gw-24-request-held-up.md).
