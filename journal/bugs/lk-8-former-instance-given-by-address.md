# LK-8: An address did not free a stored message whose name had once listed it

- **Found by** a model tester.
- **Showed as** a message that stayed `unknown`, while new payments to that address passed.
- **Cause.** An address counted as the client's own only if the try's record lacked it. The record also has those that its name has dropped.
- **Fix.** Those count too. One that the name still lists stays bound to the name, so a repeat with it cannot lead to a former owner later.
- **Test.** `names/test_former_instance_given_by_address_gets_a_stored_message.py`.
