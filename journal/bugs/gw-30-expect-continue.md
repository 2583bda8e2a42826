# GW-30: A held-up request that expects 100 was sent after its client had closed

- **Found by** an independent model tester.
- **Showed as** a POST with `Expect: 100-continue`, a timeout of 1 s and no `deadline`, paid at 6.6 s although its client closed at 2 s.
  It was a gap in the fix of [GW-24](gw-24-request-held-up.md).
- **Cause.** Any reply made the next half second's request fresh. But a client need not wait for `100 Continue`, nor for the reply
  to its last request.
- **Fix.** A reply counts only once the client's kernel has acknowledged it, which that of a closed client never does.
- **Not taken.** Counting only final replies, the first idea, would have left pipelined requests out.
- **Cost.** One more system call a request.
- **Test.** `a_reply_that_the_client_did_not_take_makes_no_request_fresh`.
- **Since 0.3.** Requests are no longer dated, so that fix and its tests are gone. A client that gives up voids its key: see [GW-24](gw-24-request-held-up.md).
