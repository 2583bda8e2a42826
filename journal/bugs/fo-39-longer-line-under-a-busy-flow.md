# FO-39: A busy flow took a line that had grown for a queue

- **Found by** an independent model tester.
- **Showed as** up to 90% of 600 to 1,500 payments a second refused as busy, for the 30 s that were watched, after a line grew by 100 ms each way. It did in 5 of 9 runs, and in 1 of 5 of 0.2.
  Also, a line that grew twice, or 5 s after a passing delay, held payments up for 3 to 4.2 s, where 0.2 took 0.3 to 0.5 s. The fix of [FO-34](fo-34-few-flows-behind-a-deep-queue.md) had caused that.
- **Causes.**
  - A reroute is two steps to a busy flow: answers that are under way show only the way back. Halves of under 125 ms were never suspected. Of larger
    ones only the first was believed at once, and a second of over 250 ms took the first back.
  - After a passing delay, the least sample was a little over the old one, so the path's one believed step stayed used up.
  - Only a step that came with a silence could ever be believed. Any other wrong base delay stayed for good.
- **Fix.** A queue cannot grow by much between two packets that left together. Such **leaps** are added up, and believed at once if the path had no queue in its last 16 samples.
  Any other delay that holds a sender back, and is steady for 5 s, is believed as a **guess**, which is taken back if the delay then grows.
- **Result,** in the simulator, for 32 shapes of growth and 7 flows: 15 of the 224 runs refuse payments and none for good. Before, 125 did, and 38 for good. All 15 grow in steps of 50 ms each way or less.
- **Tried and failed.**
  - Believing leaps on top of a queue of up to 125 ms, or with no run of clear samples, broke three tests of overload.
  - Believing a step because another path of the peer had one of the same size misled sparse flows behind a deep queue.
  - Guessing after a second upset the shares of two flows on a full line.
- **Cost.** A guess is wrong on a line that is really full. With twice its capacity offered for a minute, the longest time on the line rose from 0.17–0.30 s to 0.48–0.68 s. As much got through, as evenly, with none unknown.
- **Left.** Where several paths share a line that grows to a round trip of over 0.7 s, its timeouts bar them, and a payment took 1.15 s.
- **Seen on the way.** `very_many_sparse_flows_through_a_deep_queue_are_told_not_sent` misses its limits on 4 of 8 seeds, with and without this change: 8,700 to 11,600 are paid where it asks for 10,000.
- **Tests.** Those of `crates/endpoint/tests/engine/longer.rs`. They replace a script that held in about half of its runs.
