# CP-8: Names did not lapse behind a hung router

- **Found by** a model tester.
- **Showed as** up to 10 of 10 payments to the former owner.
- **Cause.** Being cut off was read from a link state, which nobody signs then.
- **Fix.** [A name counts only on fresh word](../names-across-partitions.md#fresh-word-in-place-of-a-list-of-outages).
- **Test.** `tests/system/names/test_former_owner_is_not_paid_after_a_router_hung.py`. It tries four times where the tester tried ten, but also demands the lapse itself, which needs no race. Ten tries ended unsure until WL-6 was fixed, and then held.
- **Seen once, and not explained.** With seals, the test found the name still in use 9 s into the router's pause. 18 further runs, of four pauses each, held. Reading found no way for word to get younger, and that run did not record whether the router was still paused. The test now says.
