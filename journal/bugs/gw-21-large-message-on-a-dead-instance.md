# GW-21: A large message waited out its timeout on a dead instance

- **Found by** an independent model tester.
- **Showed as** 503 after 20 s for 4 MiB, with a healthy second instance never tried.
- **Cause.** The reserve lapsed once any byte had left, though a message is safe to withdraw until its last byte has.
- **Fix.** A partly sent message ends as not sent when its reserve has begun and its session has had no answer for 1 s.
- **Test.** `a_large_message_leaves_a_silent_receiver_in_time_for_another`,
  `a_large_message_that_is_being_answered_goes_on_into_its_reserve`.
