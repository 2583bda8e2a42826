# OA-6 and GA-13: `settle` and `resend --force` each worked in only one state of a stuck message

- **Found by** a model tester.
- **Showed as** `settle` refusing with "it is still being offered" for a message that only waited, and `resend --force` exiting with 0 for one in doubt, which then stayed. The second had no alarm.
- **Cause.** `settle` refused whatever could be offered later. `resend` ended the doubt only of a held message.
- **Fix.** Both take any key that has no offer under way, by [one check](oa-2-a-live-offer-overtook-the-operator.md). `resend --force` ends the doubt, and tries the lost instance last. The alarm also covers a message in doubt whose voids settle nothing.
- **Test.** `test_stored_message_that_waits_for_a_lost_instance_can_be_settled` and `test_operator_settles_a_stored_message_that_waits`.
