# WC-1: The only replica with later settings spoke alone, though it heard no router

- **Found by** a model tester of the fix for [CR-2](cr-2-replica-that-missed-a-change.md), which caused it.
- **Showed as** busy lookups below a core for as long as that replica was cut off from its router.
- **Cause.** Its siblings called themselves unable for being behind, and a replica gives way only to an able one.
- **Fix.** A sibling's later folder or trusted key counts only while it is connected, and hears of as many links.
- **Test.** `tests/system/replicas/test_first_replica_with_a_change_gives_way_if_it_hears_no_router.py`.
- **Left.** If that replica only limps, it keeps speaking until a sibling is reloaded too. Those raise an alarm.
