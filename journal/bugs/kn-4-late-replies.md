# KN-4: Replicas replied after their second

- **Found by** the lab, once it timed replies inside the replica.
- **Showed as** 26 to 120 replies of 1.0 to 1.1 s in every full-size run, at members' standbys.
- **Traced** on 96 networks and 6 cores, with each replica's waits for a processor logged beside its late replies. Two in three came while
  the hosts started, and the others in new keys. Hosts ask the standbys, which is why those were named.
- **Causes.**
  - A member's replica on a full machine waits 200 to 600 ms after each 3 ms of work, and at most packets that it sends. Deadlines were looked at once a turn, and
    a turn is many such pieces: up to 256 messages, then every module. So a replica ran three times while a reply was overdue, and did other things.
  - Replies that were ready waited for the same turn's signature checks.
  - The margin went by the second longest wait, three times over. When a machine fills up, the waits grow tenfold within a second.
  - Busy was said before the answers that had just come were handed on.
- **Fix.** The daemon looks at the deadlines between any two steps, and sends what is due at once. A turn that has replies puts its checks off to the next.
  A question has 200 ms at least. Answers go before busy.
- **Wrong guesses.** A timer, parked questions and the wait for a second core had no part in it.
- **Undone at first.** A margin of ten times the longest recent wait ended the late replies of a start: `peak-cut.yaml --rate 500000`, `flood.yaml` and
  `transit-stampede.yaml` kept every promise, one run each. But it stopped payments ([STO-65, STO-67](sto-65-67-busy-too-soon.md)), and doubled the busy replies in new keys.
  It is back now that a retry goes on from its first try.
- **Failed attempt.** Always leaving 0.5 s passes the open test below. But a sound lookup in another domain takes 0.5 to 0.7 s, so most were told busy
  once, and `a_host_keeps_its_paths_through_four_lifetimes_with_few_lookups` failed with 27 lookups for 19.
- **That was not enough.** A wait for a processor that came with no warning still made a reply late. [The door](../the-door.md) now keeps the deadlines, and the looks between steps are gone.
- **Tests.** `busy_gets_out_while_the_worker_hangs_and_no_question_gets_a_second_reply`, `a_replica_says_busy_in_time_although_its_worker_is_not_run_for_half_a_second`,
  `a_replica_that_has_just_been_run_late_says_busy_early`.

| Late replies, one run each | In the start | In new keys |
| --- | --- | --- |
| 96 networks on 6 cores: before; with the wider margin | 13; 0 | 6; 1 |
| `rollover.yaml`: without the wider margin; with it, twice | 6; 0 and 0 | 3; 1 and 0 |
| `transit-rollover.yaml`: the same | 36; 0 and 0 | 74; 51 and 25 |
