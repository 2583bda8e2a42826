# GP-9, GP-10: a seat that is far behind

Both were found by a model tester.

- **GP-9.** A follower that had been cut off was `fit` while it was still being filled. `tessa gateway status` exited with 0, and the operator's next step stalled payments for 11 to 16 s. "Caught up" was set once for each start.
  Now the leader calls a seat fit only if it has what was committed a second or two ago. The same step then cost 0.3 s. Test: `test_seat_that_catches_up_is_not_fit.py`.
- **GP-10.** A fill nearly stopped at 10 Mbit/s: 6 MiB of 20 after a minute. A chunk was asked for again every 500 ms, and each copy queued before the next chunk.
  Now the patience is twice what the last chunk took, up to 4 s. The 20 MiB take 21 s, of which the line needs 18. Test: `test_seat_fills_over_a_thin_line.py`.
