# GW-24: A request that was held up on its way to the gateway was paid after "asking is safe"

- **Found by** an independent model tester.
- **Showed as** a payment made 3.8 s after that time. Its client had closed during an outage, and the client's kernel went
  on resending.
- **Cause.** The only deadline ran from the request's arrival, which the client cannot know.
- **Fix.** A client can give `deadline`, an absolute time, and both examples do. Without one, a request is in doubt if its
  connection was quiet for half a second before it was whole, or its handshake was repeated. The gateway then waits two round
  trips for the client's FIN. If that comes, it writes the reply's first byte: a client that has closed answers with a reset,
  and its request is not sent, while one that has only half-closed acknowledges it.
- **Cost.** A request in doubt waits two round trips, and [10 ms](gw-31-late-end.md). It is not sent if its client
  closes without waiting for the reply.
- **Not taken.** Writing that byte without waiting for a FIN would split the reply for clients that read only once.
- **What is left, and cannot be fixed.** With no `deadline` and a connection that stays open, a request that was held up has the
  same bytes at the same time as one that was just written; TCP stamps each resend anew. The second must be sent.
- **Test.** `a_request_that_reaches_the_gateway_after_its_deadline_is_not_sent`, and the scripts gw24a and
  gw24b. The script gw24c shows what is left, and is expected to fail.
- **Since 0.3.** Requests are no longer dated. A client that gives up sends DELETE, which is recorded, so a request that comes later finds its key void. One with only a
  timeout can still be late, but nobody has been told otherwise. All three scripts hold.
