# GP-2: a leader that lacked a body ended a stored message that the other seats had

- **Found by** a model tester. A seat was restored from a `tar` of its running folder, which lacked the newest outbox files. It counted as fit, and once it led, 16 of 20 stored messages ended `not_sent`, and the good copies were deleted. Damage to the leader's file did the same.
- **Cause.** The sender's rule for a lone gateway, that a damaged body ends its message, ran on one seat's word. And a start compared the checkpoint with the records, but not with the outbox.
- **The invariant.** No seat ends a stored message for what its own disk lacks. A seat notes the files that it finds short at its start, or damaged while it leads. While the group needs any of them, it is unfit, hands the lead over, and raises an alarm.
- **Options.** Treating such a folder as empty would heal it. But a fill may leave a spent file short, and two seats that count as empty stop the group. Fetching the one body from a follower needs a new exchange, for a rare case.
- **A second tester** cut the leader's file short, and replaced the other two seats by the manual. Each fill copied the damage, and `status` exited with 0 (TB-5). Now both ends of a fill note a file that ends too soon, so the source hands over, and `status` warns.
- **Left.** Changed bytes show only when their message is sent, so a fill still spreads those (TB-5). The untried fix is that a filled seat checks each body's digest before it is fit.
- **Cost.** A message that is damaged at all three seats waits for its deadline or a DELETE, where it ended at once.
- **Tests.** `test_seat_from_a_running_copy_has_all_bodies.py` and `test_fill_spreads_no_damaged_outbox.py`.
