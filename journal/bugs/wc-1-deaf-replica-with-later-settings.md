# WC-1: The only replica with later settings spoke alone, though it heard no router

- **Found by** a model tester of the fix for [CR-2](cr-2-replica-that-missed-a-change.md), which caused it.
- **Showed as** busy lookups below a core for as long as that replica was cut off from its router.
- **Cause.** Its siblings called themselves unable for being behind, and a replica gives way only to an able one.
- **Fix.** A sibling's later folder or trusted key counts only while it is connected, and hears of as many links.
- **Test.** `tests/system/replicas/test_first_replica_with_a_change_gives_way_if_it_hears_no_router.py`.
- **The same if it only limped.** In the simulator no lookup below that core got a whole answer. Heartbeats now say that a replica limps, and its folder does not count meanwhile.
  Its key still does, since a sibling without one can sign nothing. Test: `a_speaker_that_stutters_gives_way_although_it_alone_has_later_settings`, which failed without the fix.
- **Cost.** The member runs on the earlier settings meanwhile, as it would if that replica were dead. The siblings raise an alarm.
