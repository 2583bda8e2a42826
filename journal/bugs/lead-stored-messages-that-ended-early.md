# Three ways in which a stored message ended before its deadline

Model testers had left these as leads. Each was then shown in the seeded world, where its test failed before the fix. Every such `not_sent` was true, but the message had been promised.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| A backup that was only tried out, with `--new-id`, ended the original's messages | The copy asks for verdicts with a void, which covered every round | Until `resend`, its void leaves the last round, to which the original skips | `a_copy_that_is_only_tried_out_ends_no_message_of_the_original` |
| A clock that was ahead for a moment ended them | The wall clock alone said when their time was up | Both clocks must say so, as for forgetting. Meanwhile nothing is offered, since the step may be right | `a_clock_that_is_ahead_for_a_while_holds_stored_messages_up_and_ends_none` |
| One that was `stored` with a deadline in 30 days ended after 7 | A limit that the manual had and the reply did not | The limit is gone | `a_message_is_stored_until_its_deadline_however_far_off_and_a_later_one_prolongs_it`, in place of the test that asserted it |

- **What the last lead said** was that such a key is *remembered* for only 7 days. It is not: `a_key_is_remembered_until_a_deadline_that_is_a_month_off` passed at once. Only a DELETE that names no deadline, of a key that the log never had, counts for 7 days, as the manual says.
- **A fault of the second fix (XG-1),** found by a model tester. A round also lasted until the later of the two clocks, so a message was booked after its deadline. Offering ends by the wall clock alone: `a_clock_that_is_set_forward_has_nothing_offered_past_its_deadline`. A round that is under way at the step still has its time, as any try does.
- **Cost.** After a step that is right, `not_sent` comes later by the step, unless the client DELETEs. A message to a wrong address keeps its room until its deadline.
- **Not chosen.** Letting the original pass any void but the operator's. Another gateway may have told its client `not_sent` on the strength of that void.
- **Limits.** A gateway that *starts* under a clock that is ahead cannot tell that from a long stop, and ends them. A copy or an original that runs 4f7809c1 behaves as before.
