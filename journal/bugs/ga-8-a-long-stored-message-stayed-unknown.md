# GA-8: A stored message that never left stayed `unknown` for good

- **Found by** a model tester.
- **Showed as** "its log has forgotten so far back" just past the deadline, after one restart, in 4 of 4 runs.
- **Cause.** The void was dated anew only before the deadline. At the deadline it named the time of storing, which was behind the receiver's horizon.
- **Fix.** A void is dated up to the deadline for as long as no receiver can have forgotten the key, which is 512 s past it. A DELETE's is too.
- **Test.** `test_long_stored_message_ends_after_a_restart`.

The tester proposed to do so at any time. A quiet receiver that had forgotten a booking would then void it for a payer that went back, since its horizon stays behind that deadline. So a message that was stored for longer than its receiver's `--keep`, and whose payer is down across its deadline, still needs the operator.
