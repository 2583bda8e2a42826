# KN-15: Memory grew by up to 23% in half an hour of faults

- **Found by** the independent audit. [memory.md](../memory.md#the-rich-topology-by-owner) has the count by owner.
- **Cause.** A replica kept a cached set for up to four hours after its last use, also once every segment in it had expired. A gateway
  kept a block as large as its largest message in each thread's heap, for good: 64 MiB after five messages of 15 MiB.
- **Fix.** Once a minute, a replica drops the sets that nobody has used in that minute and whose segments have all expired. Gateways, tunnels, `send` and `recv`
  map blocks of a MiB or more on their own.
- **Cost.** A gateway spends about a fifth more processor time on a message of 2 MB. We measured no change at 256 bytes and 100 KB.
- **Open.** The audit still exits with 1 on the rich topology. Replicas end at 20.8 MiB in place of 24.3, but grow by 22% where 15% is allowed. Gateways end at 5.1 MiB
  in place of 9.0, and grow by 10%. Four of the six watched replicas are level from minute 5. The other two each step from 3 to 10 MiB, by all signs when they are first asked
  for whole core sets. With segments that last for hours, a cache still fills for as long, within its bounds. Only the audit shows this; no shorter test does.
- **Test.** `a_cached_set_that_nobody_uses_goes_once_its_segments_have_expired`, `large_messages_leave_no_memory_in_the_threads_heaps`.
