# DV-4, GP-6: far seats had requests refused across a take-over, and slow disks elected nobody

- **Found by** CI, which failed `test_distant_seats_take_over` with 72 replies of 507, and by a model's review. A model tester showed GP-6 on real processes: with syncs of 250 ms, 94 of 94 requests got 507 for 20 s after the leader's death.
- **Cause.** Every time of a group was a constant made for near seats with quick disks: Raft's ticks, 1 s for a session, 250 ms for a relay, 500 ms for a hand-over, and 1 s for three round trips of dialling.
  And a seat dropped all of its clients' requests the moment that it took itself for stranded. That is a guess, made 120 ms after it stood, which one slow sync at the other seat satisfies. Which of the two failed CI is not known.
- **The invariant.** No time of a group is shorter than the exchange that it waits for. `group/pace.rs` owns the measure: the slowest round trip between two seats, with the slower of their syncs.
  A heartbeat's period is one such exchange, and at least 60 ms. All other times are stretched by the same factor.
  - Pings wait for no disk, or a sync would count up to five times. So they are no sign that a seat can save.
  - Only a round trip that the last three samples all show counts, and a sync that three of the last twelve show. At first syncs had the former rule. A model tester then made every second sync take 400 ms, and the group had no leader (TA-2, `test_uneven_disks_keep_a_leader.py`).
    What a seat has told is forgotten once it is silent. A sync that has stalled and an echo over 1 s late are faults, and are left out.
  - Each seat tells what it has measured, and all take the slowest. Otherwise their turns to stand would collide.
- **A request is kept for its own `wait`.** A seat that is stranded, or has not joined, still refuses sooner, since its clients are better off elsewhere. But it does so only once a take-over should have ended.
- **Options.**

  | | Why not |
  | --- | --- |
  | Double the timeout after each failed election | It mends the election only. The relay, the hand-over and `misses` need the measure too, and each take-over would first fail a few times |
  | Add the round trip to each time, and stretch none | A take-over at 300 ms would be about 0.9 s shorter, by arithmetic. But raft-rs has no way to change its timeout while it runs |
  | Never give up on a request before its `wait` ends | A client with `wait=60` at a seat that is cut off would wait a minute, where another seat could serve it |

- **Figures,** from the trial below: the slowest payment across the death of a leader, over six cases each.

  | Round trip, sync (ms) | Payer's leader, s | Receiver's leader, s |
  | --- | --- | --- |
  | 50, 0 | 0.8 to 1.0 | 0.7 to 0.9 |
  | 80, 50 | 1.6 to 1.8 | 1.8 to 2.3 |
  | 130, 0 | 1.8 to 2.4 | 1.9 to 2.9 |
  | 200, 0 | 3.2 to 3.5 | 3.0 to 4.7 |
  | 300, 0 | 3.9 to 4.9 | 4.2 to 7.2 |
  | 0, 120 | 1.4 to 1.8 | 1.9 to 2.8 |
  | 0, 250 | 3.1 to 3.9 | 4.8 to 6.2 |
  | 100, 200 | 3.6 to 4.2 | 4.4 to 6.8 |

  None was refused, `not_sent` or left unknown. On real processes, with 50 ms added to each sync, the slowest took 2.5 s at 80 ms, and 4.2 s at 200 ms, in three runs each.
- **Cost.** A seat that is cut off refuses after about 1.5 s, where it took 0.5 s. One seat with a slow disk slows every election. Each seat sends ten pings a second.
- **With it,** from the review's leads: a stop is asked for before packets are taken, and raft-rs is pinned, with the range of its timeouts asserted.
- **Tests.** `far_seats_and_slow_disks_delay_a_take_over_but_cost_no_payment`, `test_distant_seats_take_over.py` and `test_slow_disks_elect_a_leader.py`.
