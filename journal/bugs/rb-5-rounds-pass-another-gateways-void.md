# RB-5: A stored message's rounds run past its deadline, after another gateway's void (not fixed)

- **Found by** the outbox trials' bound of 1 s on that excess, in about one seed of 2,000. The first was 801416, which later changes have shifted. 802258 was traced.
- **Trace.** Another gateway has voided the key, up to a deadline two hours later. A restart takes the message's round 1 ms past its own deadline. Its log has a predecessor, so it takes the void for an earlier copy's round, and doubles its excess to pass it: 1.024 s is the tenth step.
- **Effect.** No offer leaves after the deadline, since a round's deadline is only its name. But a `not_sent` would cover that name, at most twice the message's lifetime later, and a new try must pass it.
- **A fix** is to double only for a message that `resend` has let go. The record does not say that yet.
- **Test.** `rounds_stay_near_their_deadline_beside_another_gateways_void` is expected to fail.
