# FO-39: A busy flow took a line that had grown for a queue

- **Found by** an independent model tester.
- **Showed as** up to 90% of 600 to 1,500 payments a second refused as busy, for the 30 s that were watched, after a line grew by 100 ms each way. It did in 5 of 9 runs, and in 1 of 5 of 0.2.
  Also, a line that grew twice, or 5 s after a passing delay, held payments up for 3 to 4.2 s, where 0.2 took 0.3 to 0.5 s. The fix of [FO-34](fo-34-few-flows-behind-a-deep-queue.md) had caused that.
- **Causes.**
  - A reroute is two steps to a busy flow: answers that are under way show only the way back. Halves of under 125 ms were never suspected. Of larger
    ones only the first was believed at once, and a second of over 250 ms took the first back.
  - After a passing delay, the least sample was a little over the old one, so the path's one believed step stayed used up.
- **Fix.** A queue cannot grow by much between two packets that left together. Such **leaps** are added up, and believed at once if the path had no queue in its last 16 samples.
- **Result,** in the simulator, for 32 shapes of growth and 7 flows: 15 of the 224 runs refuse payments, where 125 did. All 15 grow in steps of 50 ms each way or less.
- **Open,** as in 0.2. A line that grows in steps too small to be leaps is a queue to a busy flow for good. `a_line_that_grows_as_a_queue_would_is_believed_in_the_end` is expected to fail.
- **Tried and failed.**
  - Believing leaps on top of a queue of up to 125 ms, or with no run of clear samples, broke three tests of overload.
  - Believing a step because another path of the peer had one of the same size misled sparse flows behind a deep queue.
  - For the open part: believing any delay that holds a sender back and is steady, until it grows. That mended every shape. But after a second it upset the shares on a
    full line, and after 5 s it caused [FO-43](fo-43-a-guess-overflowed-a-full-line.md).
- **Cost.** None measured.
- **Left.** Where several paths share a line that grows to a round trip of over 0.7 s, its timeouts bar them, and a payment took 1.15 s.
- **Seen on the way.** `very_many_sparse_flows_through_a_deep_queue_are_told_not_sent` misses its limits on 4 of 8 seeds, with and without this change: 8,700 to 11,600 are paid where it asks for 10,000.
- **Tests.** Those of `crates/endpoint/tests/engine/longer.rs`. They replace a script that held in about half of its runs.
- **Since mended** by [limits](../limits.md): a delay that holds steady becomes the way's own. The tests that were expected to fail now pass.
- **Since closed** by [one limit for each queue](../limits.md), which replaced the windows. The tests that were expected to fail now pass.
