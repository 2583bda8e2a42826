# LG-14: One moment of a wrong clock at a payer stopped its member's lost offers from settling

- **Found by** a model tester.
- **Showed as** "its log has forgotten so far back", by reading for a year.
- **Cause.** Forgetting that key raised the member's horizon to next year.
- **Fix.** A key stays while it would raise a horizon into the future. A number from the describe's reply would need no clock, but a new field at both ends.
- **Test.** `a_time_from_a_wrong_clock_raises_no_horizon_before_it_has_come`.
- **That left logs with over 40 million keys,** where those of the largest members go all the same, or a member could keep the log crowded for ever. The head now lists the minutes of such keys, and only those count as forgotten.
  The test is `nor_does_it_in_a_crowded_log_which_must_forget_it`.
- **Limit.** A member has 256 such minutes. A clock that is wrong for longer, at a crowded log, still raises the horizon.
