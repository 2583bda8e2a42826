# STO-72, STO-73: What clients had half sent escaped the bound on memory

- **Found by** an independent model tester (STO-72), and by looking for the same mistake in the gRPC service (STO-73).
- **Showed as** 406 MB more in a replica when 800 hosts each sent a frame of 500 KB and two bytes of the next, and 1,168 MB when 300 gRPC clients each began
  256 calls with large headers. Neither raised an alarm.
- **Causes.** The decoder counted the bytes that it held, but kept its whole buffer until that was empty. Unfinished gRPC requests were not counted at all.
- **Fix.** The start of a frame moves to a buffer of its own. A request that is not whole after 100 ms counts as the 12 KiB that it may hold.
- **Tests.** `the_start_of_a_frame_keeps_no_memory_of_the_one_before`, `a_request_counts_towards_the_backlog_while_it_is_half_sent`.
- **Left.** No client is closed before it has been behind for a second, so a burst can pass the bound for that long.
