# MSG-18: One returned message slowed its flow for good

- **Found by** an independent model tester.
- **Showed as** 10 payments a second in place of 96, with an empty inbox. The fix of FO-5 had caused it.
- **Cause.** The turnstile went away only if nothing waited at the moment of a try, and a pass that nobody needed at
  once was lost.
- **Fix.** Passes are saved up until a message comes back. With eight to spare, the turnstile goes.
- **Test.** `one_returned_message_does_not_slow_its_flow_for_long`.
