# XG-5 to XG-7: What the fixes for restored logs broke or missed

A model tester found these. The first two tests are in `settle/trials/restores.rs`, and failed before.

| Id | Showed as | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| XG-5 | `resend KEY` ended its message unsent, after a drill or an earlier restore | Other logs' rounds had passed the deadline, so the copy's first found itself void | Its rounds begin past the deadline by the message's age. Each earlier round added 1 ms, and took longer | `a_message_that_is_named_passes_the_rounds_of_every_earlier_copy` |
| XG-6 | `settle` could not end a key that [reads `unknown`](lg-2-successor-began-an-empty-log.md) with no `Tessa-Log` | To the log it was final | The operator's word replaces a void that holds only for this log | `the_operator_settles_a_key_that_only_an_earlier_log_may_have_sent` |
| XG-7 | What 4f7809c1 had stored still ended after 7 days | The record had that time | The field is no longer read | `a_message_that_4f7809c1_has_stored_for_a_month_outlasts_a_week` |

- That fix of XG-5 caused [XR-1](xr-1-resent-key-stays-void.md), whose fix has replaced it.
