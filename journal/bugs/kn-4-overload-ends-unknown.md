# KN-4: Overload ends in "unknown" (partly fixed)

- **Found by** the project's own records.
- **Showed as** 2.2 to 3.0 million unknown of 15 in `transit-peak.yaml --rate 500000`. With its small forms mended
  ([FO-2](fo-2-slow-application.md), [FO-3](fo-3-full-line.md), [MSG-11](msg-11-past-the-handshake-limit.md),
  [MSG-12](msg-12-full-inbox.md)), one run still left 3.5 million.
- **Causes.**
  - To a sparse flow, a queue that grows between two of its packets looks like a longer way, so no window reacted.
  - RTOs grew past their margin only while a third of the answers were late, so that is where an overload settled. Each false timeout
    cost a resend, and moved peers to longer paths, which took still more of the machine.
  - New messages followed overdue ones into the queue, some after they had waited for seconds.
  - Every silent peer was probed four times a second or more, which with thousands of peers keeps a queue full by itself.
- **Fix.** A host believes round trips of over a second of only eight paths, and then of one a second. RTOs grow from a tenth of late answers.
  A host that needs this is swamped: its peers stay on their paths, send nothing behind an overdue message, and refuse what has
  waited for a second. The probes of silent peers have a budget, and only a timely answer ends a silence.
- **Cost.** A swamped host leaves a silent path with no notice two rungs later. With a hundred silent peers and no other, it finds
  each of them again only after some seconds.

One run each on 32 cores, on different machines:

| Run | Refused, before; after | Unknown, before; after |
| --- | --- | --- |
| `transit-peak.yaml --rate 500000`, of 15 million | 9,073,520; 3,700,559 | 364,897; 6,372 |
| `peak-cut.yaml --rate 650000` | 5,884,371; 0 | 25,401; 0 |
| `peak-cut.yaml --rate 1000000`, of 30 million | Not run; 4,264,850 | Not run; 221 |

- **Tried and failed.** The budget alone: an answer that had queued for seconds ended the silence, and more were unknown than before.
  Keeping overdue packets in the host's window changed little. On six cores, switching off the intake, the shared evidence or the comparison of paths
  changed nothing beyond the noise; keeping peers on their paths did.
- **Later.** Each time that a deep queue had drained, the probes that hosts had saved up for trials filled it again, and those of intakes
  kept it full. A swamped host now forfeits the first and sends none of the second. 2,000 flows went from 4,755 to 9,000 or 10,000 messages in 10 s, by the phase of the queue's swings.
- **Still open.** In both overloads some lookups get no reply in 2 s. In the simulator, 2,000 flows through a queue of 3 s get
  55% of its capacity since [FO-34](fo-34-few-flows-behind-a-deep-queue.md), and still leave 12% unknown in the first 10 s.
- **Tests.** `a_swamped_host_sends_little_into_a_deep_queue_and_little_on_detours`, `the_probes_of_very_many_silent_peers_do_not_keep_a_queue_full`,
  `sparse_flows_through_a_deep_queue_are_told_not_sent`. The last also with `very_many_`.
  `known_issue_past_capacity_no_outcome_is_unknown` is expected to fail.

## Late replies

- **Cause.** Busy was said at the first tick after 900 ms, so between 900 and 1,000, with nothing left for a late turn. And a question that
  waited for reports had the short time even if it was for a whole set.
- **Fix.** It is said 200 ms sooner, or by three times the strain, and a partial answer is tried first. `busy_leaves_a_fifth_of_its_second_for_a_late_turn`.
- **Cost.** A source that takes 0.7 to 0.9 s now costs a retry, or a partial answer.
- That still left 90 late replies in `bad-day.yaml`, seed 6, and 196 in `rollover.yaml`, on 66da2da. They were [traced later](kn-4-late-replies.md).
