# GP-1: a backup from a history that the group had given up joined as fit

- **Found by** a model tester. All three seats go back to Monday's snapshots and pay on. Later one starts on its backup of Tuesday. It counted as fit, and once it led it called a booked key `not_sent`, and paid another twice (2 of 2). Sound seats could also exit, since it knew of later runs.
- **Cause.** Raft assumes that what is committed stays so. After a rollback of all three, the same terms, indexes and record numbers are used again. A seat skips records whose numbers it has, so Tuesday's stayed in place of Wednesday's.
- **The invariant.** Seats have nothing to do with each other unless they have one history. `group/lineage.rs` owns it.
  The first thing that a group commits after it may have gone back is a renewal, whose run is random. The state keeps the last 256, and each hello and report carries them.
  A seat that lacks another's renewal, although Raft would have given it that, is foreign, like one of another group. Nothing that it says counts, and both sides raise an alarm.
- **Why not heal it.** When all three start at once, nobody can tell which history the operator wants. Emptying the wrong folder loses confirmed payments.
- **Wrong guess.** That a log's last record number shows which entries are committed. A seat that crashes amid a fill, or whose file `raft` is damaged, has records beyond a stale tail of entries.
  One of 1,600 fresh seeds (710046) then had a sound seat refused. A record now vouches for an entry only if it is that entry's own, byte for byte. Each save also notes the last applied index.
- **Left.** A backup from before 256 renewals is taken on trust. So is one whose file `raft` is damaged, or that was made amid a fill, so that its entries end before the histories part. By reading, one that differs in nothing but a follower's restart can still make the others exit once.
- **Tests.** `a_backup_with_records_that_the_group_has_given_up_takes_no_part`, and `test_backup_from_before_a_rollback_is_not_trusted.py`.
