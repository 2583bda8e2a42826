# KN-4: Replicas replied after their second (mostly fixed)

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
  The margin is ten times the longest recent wait, and a question has 200 ms at least. Answers go before busy.
- **Wrong guesses.** A timer, parked questions and the wait for a second core had no part in it.
- **Cost.** For 5 s after a wait of over 20 ms, a replica says busy sooner, and so gives no partial answer in place of a source that has only just
  fallen silent: that takes 1.8 s, not 0.7 s. The number of busy replies in a start stayed at about 7,300.
- **Tests.** `a_reply_does_not_wait_for_the_end_of_a_long_turn`, `a_replica_that_has_just_been_run_late_says_busy_early`.
- **Still open.** One wait of over 700 ms can make a reply late, and so can one of 200 ms that comes with no warning.
  `kn_4_a_replica_says_busy_in_time_although_it_is_not_run_for_half_a_second` is expected to fail.

| 96 networks on 6 cores, one run a row | Late in the start | Late in new keys |
| --- | --- | --- |
| Before | 13 | 6 |
| Looking between steps, with four other margins | 4 to 8 in all | |
| Also ten times the longest wait | 0 | 1 |
