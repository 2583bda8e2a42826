# RB-6: A round passed the void of a lost early end, and paid a key that was told `not_sent`

- **Found by** reading, and then shown by a model tester that had written none of it. No random seed has reached it.
- **Trace.** A stored message follows a key that fails, so it is voided up to its deadline and told `not_sent`. The disk goes back, and that key's next try is paid. The message meets the void, and names a round by its deadline. That offer is lost, here to a restart. The gateway voids the round, cannot tell its own void from the lost one, and offers 1 ms past the deadline.
- **Rule.** No round of a message from before this start steps over its deadline. If the names up to it are used, the message is swept and ends.
- **So that they last,** a skip no longer goes straight to the deadline, nor does a held copy's void. Each leaves a name for every second that is left. A day's message meets a void of the whole try after four offers, and no longer two.

| Way | Why not |
| --- | --- |
| The same for every key with a gap | Built. It ended the repeat in `a_stored_repeat_is_not_booked_beside_a_lost_try…`, which no lost record can have ended |
| The same for every message that has met a void | Built. It ends RB-5, but also the message in `the_void_of_an_earlier_try_ends_no_stored_message` |
| Void an early end a minute further | The client's next try must pass that too, and rounds can still reach it |
| Hold the message for the operator | The receiving member would say that it lacks the key, and `resend --force` would pay it |

- **Price.** A message whose deadline is within moments of an earlier void has few names. After a restart, it ends early if they are all lost or put off. That `not_sent` is true. None of 18,000 fresh seeds ended so.
- **Left.** A message whose rounds had passed its deadline before the snapshot, as after `resend`. It is among [RB-2's](rb-2-limits-of-a-rolled-back-payer.md) stated limits. A rule for it needs a bound on such rounds, which [XR-1](xr-1-resent-key-stays-void.md) gave up.
- **Tests.** `no_round_passes_the_void_of_a_lost_early_end_whenever_the_gateway_restarts` failed with a false `not_sent`. `no_round_of_a_resent_message_passes…` is expected to fail. `a_copy_that_is_tried_out_leaves_the_original_rounds…` guards the price.
