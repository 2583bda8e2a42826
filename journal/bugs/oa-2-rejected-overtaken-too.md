# The operator's `rejected` was overtaken by a live offer

- **Found by** a model that read the fix for OA-2, which makes `not_sent` wait.
- **Showed as** a key that its client was told is `rejected`, and that was booked afterwards, at the payer's gateway and at the receiver's.
- **Cause.** Four checks asked whether the word was `not_sent`. What matters is whether it says that nothing is booked.
- **Fix.** They all ask `State::denies_booking`.
- **Tests.** `test_payer_rejects_while_the_receiver_hangs` and `test_receiver_rejects_while_its_application_may_still_act`. Two older tests rejected a key at once, and now wait until that is allowed.
- **Cost.** `settle … rejected` waits as long as `not_sent`, up to 62 s, even if the application's books have the rejection.
