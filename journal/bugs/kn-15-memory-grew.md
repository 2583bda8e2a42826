# KN-15: Memory grew by up to 23% in half an hour of faults

- **Found by** the independent audit. [memory.md](../memory.md#the-rich-topology-by-owner) has the count by owner.
- **Cause.** A replica kept a cached set for up to four hours after its last use, also once every segment in it had expired. A gateway
  kept a block as large as its largest message in each thread's heap, for good: 64 MiB after five messages of 15 MiB.
- **Fix.** Once a minute, a replica drops the sets that nobody has used in that minute and whose segments have all expired. Gateways, tunnels, `send` and `recv`
  map blocks of a MiB or more on their own.
- **Cost.** A gateway spends about a fifth more processor time on a message of 2 MB. We measured no change at 256 bytes and 100 KB.
- **Left.** With segments that last for hours, a replica's cache still fills for as long, within its bounds.
- **Test.** `a_cached_set_that_nobody_uses_goes_once_its_segments_have_expired`, `large_messages_leave_no_memory_in_the_threads_heaps`.
