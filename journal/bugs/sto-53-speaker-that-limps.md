# STO-53: A core's speaker that stutters or loses packets keeps its duties (open)

- **Found by** an independent tester of the core, under load and once; repeated in the simulator only.
- **Showed as** lookups that were busy or partial, below a core whose other replicas were sound, with no alarm. A speaker that runs for 50 ms in
  every 1.2 s cost 23% of the tries, one in every 2.5 s cost 89%, and one that loses a third of its packets to the routers 20%. The same faults
  at a member that is no core cost none.
- **Cause,** from reading. A replica gives way only when it is silent, or hears fewer routers than a sibling. One that answers now and then is
  neither, so it goes on speaking, and the members that have dialled it stay.
- **No fix was tried.** Heartbeats could say how much of its time and of its questions to routers a replica has lately lost. One that fares much
  worse than a sibling would count as outdone, which already ends its speaking, sends its callers away and can raise an alarm. On a starved machine all
  replicas stall, and changing speakers adds work, so that needs runs of the rollover scenarios at full size.
- **Test.** `a_cores_speaker_that_stutters_leaves_its_members_to_a_sibling` and `..._loses_packets_...`, both expected to fail.
