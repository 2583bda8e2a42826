# RB-5: A stored message's rounds run past its deadline, after another gateway's void (not fixed)

- **Found by** the outbox trials' bound of 1 s on that excess, in about one seed of 2,000. The first was 801416, which later changes have shifted. 802258 was traced.
- **Trace.** Another gateway has voided the key, up to a deadline two hours later. A restart takes the message's round 1 ms past its own deadline. Its log has a predecessor, so it takes the void for an earlier copy's round, and doubles its excess to pass it: 1.024 s is the tenth step.
- **Effect.** No offer leaves after the deadline, since a round's deadline is only its name. But a `not_sent` would cover that name, at most twice the message's lifetime later, and a new try must pass it.
- **A fix** is to double only for a message that `resend` has let go. The record does not say that yet.
- **Narrowed** by [RB-6's rule](rb-6-a-round-passed-a-lost-void.md): a restart no longer leads there, and none of 6,000 fresh seeds did. A lost offer in the round that is named by the deadline still does.
  On 0bef3035, 2 of 7,000 seeds broke the bound with the same 1.024 s: 3001236 and 3001590. They were not traced.
- **Test.** `a_new_message_in_a_restored_log_ends_at_another_gateways_later_void` is expected to fail. The seed's test now passes.
