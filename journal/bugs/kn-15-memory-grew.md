# KN-15: Memory grew by up to 23% in half an hour of faults

- **Found by** the independent audit. [memory.md](../memory.md#the-rich-topology-by-owner) has the count by owner.
- **Cause.** A replica kept a cached set for up to four hours after its last use, also once every segment in it had expired. A gateway
  kept a block as large as its largest message in each thread's heap, for good: 64 MiB after five messages of 15 MiB.
- **Fix.** Once a minute, a replica drops the sets that nobody has used in that minute and whose segments have all expired. Gateways, tunnels, `send` and `recv`
  map blocks of a MiB or more on their own.
- **Cost.** A gateway spends about a fifth more processor time on a message of 2 MB. We measured no change at 256 bytes and 100 KB.
- **What remained.** Replicas still grew by 22% on the rich topology. Sampled again, their live heap was level from minute 6, at 9 to 11 MiB, while resident
  memory rose by a third. Once glibc has freed one large block, it puts all later ones into the heap: frames, answers, the receive buffer. Cached segments
  split the holes, and a replica touched all of that heap again within the minute between two trims.
- **Second fix.** A replica maps blocks of 128 KiB on their own, has one heap for all threads, and trims every 5 s while it is awake. In one audit, with a quarter of the
  replicas on each setting, those aged 3 to 6 minutes held 4.1 MiB beyond their live heap as before, 2.5 with the first two changes, 2.7 with the third, and 2.2 with all.
  It costs under half a percent of a replica's processor time, by profile.
- **Third count,** [by owner](../memory.md#what-followed-the-machines-load). Routers and gateways kept the largest burst of the last minute, so they grew whenever the machine got busier.
  A route that a fault had widened asked for those wider sets at every refresh, for good: up to 2 MiB for one destination. And hosts kept expired sets for two hours, as replicas had.
- **Third fix.** Every role frees its buffers and trims its heap every 5 s. A route that lacks nothing goes back to the narrowest sets that have been enough, and a host drops expired ones.
  A router spends about 1% of its time on page faults and giving pages back, by profile; that was not measured at full size. A route that always needs whole sets makes one more lookup at each refresh.
- **Still open.** An audit can still break the rule ([figures](../audit.md#after-03)). No leak is known. A tunnel has 3 MiB, so 15% is 450 KiB. The audit's rollovers and revocations add about 200 KiB
  of trust material in that time, which must be kept, and a wider set that a late fault has fetched stays until it expires. Dropping it sooner would take spares from a host whose servers are down.
- **Failed.** One heap for a tunnel's threads left that step as it was, and was dropped.
- **Left.** A whole core set is 4 MiB on the rich topology, and stays until its segments expire. So the mean of six replicas moves by 5% for each that one of them is asked for.
  With segments that last for hours, a cache fills for as long, within its bounds.
- **Test.** `a_cached_set_that_nobody_uses_goes_once_its_segments_have_expired`, `large_messages_leave_no_memory_in_the_threads_heaps`,
  `a_replicas_heap_keeps_no_large_block_and_no_hole_for_long`, and those of `directory/tests/memory.rs`, of which one is expected to fail.
