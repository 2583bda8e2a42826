# CLI-24: A slow reader lost what came before a reset

- **Found by** independent model testers. It is what CLI-17 left.
- **Showed as** about 128 KB of 500 KB reaching a reader that paused 10 ms, and later 200 ms, at a time.
- **Cause.** The reading side's tunnel heeded the reset at once, and the writing side's waited only a second for credit.
- **Tried.** Waiting while the socket's send queue moved each second. TCP opens its window in steps of 64 KiB or more, so
  a slower reader looked stalled.
- **Fix.** A side whose socket fails says so in a ping, and sends the rest with no time limit. The reading side alone judges
  a stall. It asks the kernel what a local reader has read, and gives that 5 s; a reader elsewhere gets 40 s.
- **Cost.** A reset takes a round trip longer, and reaches a stalled reader after 5 s or 40 s in place of 1 s. A tunnel of
  release 0.2 skips the ping, so its stalled reader hears of the reset only when it reads again, as in that release.
- **Limit.** A reader on another machine that frees no window in 40 s sends the same packets as one that has stopped, which
  must get its reset (CLI-15). It too gets a reset, never an orderly end.
- **Test.** The scripts cli24a and cli24b, and `each_byte_that_a_local_peer_reads_is_seen`.
  `known_issue_a_reader_that_has_stopped_gets_all_that_came_before_a_reset` is expected to fail.
