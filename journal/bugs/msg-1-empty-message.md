# MSG-1: An empty message was "not sent" but delivered, or delivered twice

- **Found by** an independent model tester.
- **Showed as** about 60 of 591 empty messages that a `Driver` called busy although they had arrived, on an overloaded
  line whose receipts were lost for 0.9 s. A `Host` and a gateway then sent them again, so they arrived twice.
- **Cause.** The sender took "no byte has left" for "it has not left", which is true of an empty message for ever. So a
  resend could be refused like a new message. Any caller could hand `settle` any outcome.
- **Fix.** A message has a `Fate`: unsent, partly sent, in doubt or returned. Callers say only why they have finished
  with it, and `Fate::outcome` turns the sender's own decision into "unknown" for one in doubt. Only the peer's word
  takes a message out of doubt, and `afresh` asserts that, so none gets a second number either.
- **Cost.** None.
- **Test.** `an_empty_message_that_has_arrived_is_not_refused_when_it_goes_again`. Before, 84 were delivered and 526
  refused, of 600.
