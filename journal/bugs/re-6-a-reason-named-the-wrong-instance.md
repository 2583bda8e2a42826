# RE-6: A withdrawn message's reason named a sound instance

- **Found by** a model tester.
- **Showed as** 70 of 97 keys naming the instance that was up, and not the one that had them.
- **Cause.** A sweep's hindrance stayed after the sweep was no longer due.
- **Fix.** It is cleared then. Among several instances, the reason names one that has failed.
- **Test.** `test_withdrawn_message_names_the_instance_that_is_down`.
