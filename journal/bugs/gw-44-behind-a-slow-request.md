# GW-44: Requests behind a slow one were dated by that one

- **Found by** an independent model tester. 0.2 paid them.
- **Showed as** "the timeout passed before it was tried", 0.5 s after two payments with a timeout of 5 s were written. The request before them went to a receiver that was down.
- **Cause.** The socket was looked at only when it was read or written, and so never while a request was served.
- **Fix.** Whenever no reader waits for a socket, it is looked at each pulse. A read takes only bytes that came between the same two looks: otherwise
  a fresh request would share the date of an old one before it.
- **Cost.** Ten looks a second at a connection whose request is under way, and about one read for each request of a pipeline.
- **Test.** `each_request_behind_a_slow_one_is_dated_by_its_own_arrival`, which needs both halves of the fix.
- **Since 0.3.** Requests are no longer dated, so that fix and its tests are gone. A client that gives up voids its key: see [GW-24](gw-24-request-held-up.md).
