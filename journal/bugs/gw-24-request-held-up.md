# GW-24: A request that was held up on its way to the gateway was paid after "asking is safe"

- **Found by** an independent model tester.
- **Showed as** a payment made 3.8 s after that time. Its client had closed during an outage, and the client's kernel went
  on resending.
- **Cause.** The only deadline ran from the request's arrival, which the client cannot know.
- **Fix.** A client can give `deadline`, an absolute time. The manual's advice for "no reply" rests on it, and both examples
  send it.
- **What is left.** A client that gives none is as before: nothing in such a request says when it was written. Refusing
  requests whose FIN has come would shut out clients that half-close, and miss a FIN that comes a round trip later, or a
  proxy.
- **Test.** `a_request_that_reaches_the_gateway_after_its_deadline_is_not_sent`.
