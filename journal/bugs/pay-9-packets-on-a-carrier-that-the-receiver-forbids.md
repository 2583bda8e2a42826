# PAY-9: After a cut, packets cross a carrier that the receiver forbids (open)

- **Showed as** 1,600 to 3,700 such packets in 4 runs of 26, and 900 to 2,400 in 4 of 18 more.
- **Decoded,** they were the payer's payments and probes, and their receipts. None was in an answer's session, so promise 6 had held.
- **Cause.** The sender took a stall of under 100 ms for the failure of every shared path, and then kept to the fastest path of all for 10 s. And a new route could lack the shared paths.
- **Tried, and reverted** since it caused GW-88: [A doubt must outlast a stall, and a trial brings the payments back](../keeping-to-shared-paths.md).
- **The script** was unsure whenever the first exchange did not happen to touch both carriers. Other gateways now pay through each one first, which its tap must see.
- **Tests.** `tests/system/policy/test_answers_obey_both_ends_across_a_cut.py`, `a_stall_is_no_reason_to_leave_the_last_preferred_path`, `a_peer_returns_to_a_preferred_path_that_works_again`.
- **Left.** All of it, as RT-21, RT-22 and RT-25. Those tests are expected to fail.

An untested start on RT-21, RT-22, RT-30 and CO-9 is [a patch](../patches/steering-untested.patch) for 8319010c.
