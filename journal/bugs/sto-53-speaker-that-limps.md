# STO-53: A core's speaker that stuttered or lost packets kept its duties

- **Found by** an independent tester of the core, under load and once; repeated in the simulator only.
- **Showed as** lookups that were busy or partial, below a core whose other replicas were sound, with no alarm. A speaker that runs for 50 ms in
  every 1.2 s cost 23% of the tries, one in every 2.5 s cost 89%, and one that loses a third of its packets to the routers 20%.
- **Cause.** A replica gave way only when it was silent, or heard fewer routers than a sibling. One that answers now and then is neither.
- **Fix.** A replica counts its stalls and its lost questions to routers (`links/limp.rs`). If those are many, and a sibling's heartbeat says that it has had none,
  it stops speaking, sends callers and hosts away and raises an alarm. The simulator now closes the callers of a replica that lets none in, as the daemon does.
- **A second cause.** A source of reports that answered after a silence was still asked only a second later. Its answer lapsed first, and lookups waited
  half a second. It is now asked at the usual pace again.
- **Failed attempt.** Telling hosts "stale" for all of the 20 s broke the simulator's 17 s for recovery in 3 seeds of 600. It is now said for 4 s after each stall or loss.
- **Cost.** It takes 5 to 25 s to tell limping from a single fault, and 20 s to trust the replica again. A heartbeat has one more field; a sibling of an earlier
  release never counts as steady. On a starved machine no sibling should be steady, which was tried in the simulator and not at full size.
- **Test.** `a_cores_speaker_that_stutters_leaves_its_members_to_a_sibling` and `..._loses_packets_...`, which failed before; `no_replica_gives_way_where_all_stutter`.
