# RB-2: A payer that went back to a snapshot can still be wrong in three ways (fixed where a witness is in reach)

- **Found by** the author of [the fix for DS-2](../a-disk-that-went-back.md#what-is-left), who stated them among the promises' assumptions.
- **A second reading,** by a model that had written none of it, found a fix for each. So they are known issues.

| Case | A fix | Its price |
| --- | --- | --- |
| A try that was told `not_sent` with no receiver in reach is POSTed again, and paid | Say `not_sent` only once the receivers have the void, as for a withdrawal | Every payment to a receiver that is down is `unknown` |
| The key went to an instance that nothing lists now, and is booked again | Note each key's instances at the member's replicas first | A wait for their majority in each payment, and none while they are down |
| A snapshot of memory is resumed | Give every key a gap, in its own run too | Both a void at each other instance for every payment, and the first row's price |

- None was built. A group of gateways that share their log is the witness that all three lack.
- **Tests.** `test_try_that_was_told_not_sent_is_not_paid` and `test_repeat_is_not_booked_beside_an_instance_that_nothing_lists` are expected to fail, and 0.4 fails them too. The third case has no test.

Two further limits were found later, and are in [the design's entry](../a-disk-that-went-back.md#what-is-left): a stored message that the operator or a move has ended, and a held-up offer that its instance's log lacks. Each has an expected failure.

A round could also pass the void of a lost early end. That is [RB-6](rb-6-a-round-passed-a-lost-void.md), which is fixed but for resent messages.

## The witness

The member's replicas now [find a rollback out](../a-witness-for-a-log.md), and the four expected failures pass. With no witness in reach all of the above stands, and `test_try_that_was_told_not_sent_with_no_witness_in_reach_is_not_paid` is expected to fail.
