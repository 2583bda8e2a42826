# KN-4: Overload ends in "unknown" (partly fixed)

- **Found by** the project's own records.
- **Showed as** 2.2 to 3.0 million unknown of 15 in `transit-peak.yaml --rate 500000`. With its small forms mended
  ([FO-2](fo-2-slow-application.md), [FO-3](fo-3-full-line.md), [MSG-11](msg-11-past-the-handshake-limit.md),
  [MSG-12](msg-12-full-inbox.md)), one run still left 3.5 million.
- **Cause,** as far as the simulator shows it. To a sparse flow, a queue that grows between two of its packets looks like
  a longer way, so no window reacted. And every silent peer is probed four times a second or more, which with thousands
  of peers keeps the queue full by itself, also after the load has fallen.
- **Fix.** A host believes round trips of over a second of only eight paths, and then of one a second. A peer stays
  under the host's window until an answer shows that its trouble is over. With 600 flows at twice a router's capacity,
  none is unknown after the first 10 s. This was not run again at full size.
- **Tried and failed.** A budget for the probes of silent peers: an answer that had queued for seconds then ended the
  silence, and more were unknown than before. Keeping overdue packets in the host's window changed little.
- **Still open.** 2,000 such flows, or a queue of 8 s, collapse as before. Next, try that budget together with a rule
  that only a timely answer ends a silence.
- **Tests.** `sparse_flows_through_a_deep_queue_are_told_not_sent`. The same with `very_many_` is expected to fail.
