# STO-42: Hosts that asked and never read filled a replica's memory

- **Found by** an independent model tester.
- **Showed as** a replica of 1.8 GB after 30 s with 300 such connections, still growing, and `/health` ok. When they closed, a modest client waited 5 s.
- **Cause.** Each connection could fall 32 MiB behind, and nothing bounded the sum. Responses that HTTP/2 held for a gRPC client were not counted at all.
- **Fix.** All hosts and gRPC clients share 64 MiB. Past that, those that have been behind for longest are closed, with an alarm that names their address.
  The same flood now ends at 138 MB, and the modest client never waits.
- **Not chosen.** Closing the largest backlog. An honest host's first feed is larger than each of many small ones.
- **Left.** One that has been behind for under a second is kept, so a second's answers come on top. The kernel's socket buffers have their own limit.
- **The same mistake elsewhere.** A frame that a host began and never ended was bounded only for each connection, at 512 KiB, which comes to 4.5 GiB. Over 16 KiB,
  it now counts towards the same 64 MiB. `hosts_that_never_end_their_frames_are_closed_and_named` failed without that.
- **Cost.** A paused or slow host can lose its connection while the replica is that far behind. It connects again.
- **Test.** `hosts_that_ask_and_never_read_are_closed_and_named`, `only_as_many_as_must_go_for_their_backlogs_and_none_that_has_just_fallen_behind`,
  `a_response_counts_once_and_until_its_last_call_has_sent_it`.
