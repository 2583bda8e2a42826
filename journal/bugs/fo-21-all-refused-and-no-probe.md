# FO-21: After a burst of loss, a sender refused everything and sent no packet

- **Found by** an independent model tester.
- **Showed as** 5 to 14 s of refusals on a sound line, for messages of 60 KB. The fix of FO-3 had caused it.
- **Cause.** The intake probed only while messages waited. Those that could not leave in time at its rate were refused, and so none waited.
- **Fix.** A refusal asks for those probes too.
- **Test.** `a_flow_whose_messages_are_all_refused_still_finds_out_that_the_loss_has_ended`.
