# STO-54: A core's speaker that was cut off from its siblings stopped new lookups below it

- **Found by** an independent model tester. Release 0.2 has it too.
- **Showed as** new hosts below a lone core refusing payments as busy for 35 to 50 s, although a majority ran. Hosts with paths paid on.
- **Cause.** Members' speakers stayed connected to the lone replica, so its siblings got no reports, and all three said stale. Only a stale reply to a
  lookup made a caller move, and a speaker that only reports gets none. It need not be the speaker that is cut off.
- **Fix.** A core's replica that hears no majority refers its callers to the siblings that it misses (`links/referrals.rs`). A caller dials that
  one beside its open connection, and moves if it answers.
- **Not chosen.** Hanging up. A replica cannot tell whether its siblings are cut off or dead, and a lone survivor that kept hanging up would interrupt
  the reports and trust news that only it can carry.
- **Cost.** A new message, which earlier releases skip, so their replicas stay. Each caller of a lone survivor begins one handshake a second in vain.
- **Test.** `members_and_cores_leave_a_cores_replica_that_is_cut_off_from_its_siblings`, which failed without the fix;
  `a_working_connection_moves_to_another_replica_only_if_that_answers`; `tests/system/replicas/test_members_leave_a_cores_cut_off_speaker.py` on real connections.
