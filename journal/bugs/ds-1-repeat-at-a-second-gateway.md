# DS-1: A repeat at a second gateway was booked twice

- **Found by** a model that read the design against the promises.
- **Showed as** 8 to 12 of 20 keys booked twice, or as `not_sent` for a booked key, when a repeat with no `Tessa-Log` reached another gateway of the payer's member. No fault was needed.
- **Cause.** A log took a request that named no log as its own.
- **Fix.** [Every request names its log](../naming-the-log.md).
- **Test.** `outcomes/test_repeat_at_a_second_gateway_holds.py`. Both of its tests fail on 7ac72b3e.
