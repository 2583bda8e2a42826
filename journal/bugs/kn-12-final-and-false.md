# KN-12: "No path" could be final and false

- **Found by** the project's own records.
- **Showed as** a final refusal on one core's answer of useless segments, before a detour that took over 6 s, or while the
  only permitted way led through a member with no running replica.
- **Cause.** Only an empty answer was put to a second core. A refusal by policy was not watched. And a member that holds
  up a beacon is on no segment, so no server missed it.
- **Fix.** The question that precedes a final refusal ([STO-11](sto-11-stale-cache-final.md)) is marked, and every
  server on its way asks two cores where it would ask one. A refusal ends as soon as a late detour is saved. And none is
  final while a member on the segments has no fresh report, or reports that a working link brings it no beacon. Such a
  member passes on nothing from there, so the nearest one that has another way is always on a segment, and says so. Cores need more: see [STO-50](sto-50-beacon-stuck-in-a-transit-domain.md).
- **A silent destination** whose every segment was cut was still refused for good, although a link to it, or to a member above it, had come up
  that was never beaconed. Reports now name the children whose links are up. A silent destination counts as cut off only if all of
  those in its domain report too. A mark for "a child does not take my calls" would have missed a child with a wrong clock.
- **A detour that took over 6 s** still came after a final refusal, if every core on its way was fed by another neighbour. Now a member is also unfed for 2 s
  after it gains a segment over a new route, so some report says so for as long as the beacon travels. A refusal so becomes final up to 5.3 s after the last such gain.
  By reading, a beacon that rests for longer than that at one member, which is otherwise fed, is still missed.
- **Not chosen.** Waiting for every certified member's report: one bank that is switched off would delay all refusals.
- **Cost.** New fields in questions, answers and reports, which older releases skip. While such a member's replicas are down, or a
  parent is cut off, a message to or from below it that the policy forbids waits out its timeout. So does one to a member that is cut off, while
  another of its domain has routers but no replica. A report grows by 8 bytes a child.
- **Test.** `one_cores_useless_segments_do_not_make_a_refusal_final`, and the tests `no_refusal_is_final_while_…` in `stuck_beacons.rs`.
  `a_member_without_replicas_delays_no_refusal_that_it_has_no_part_in` shows that refusals still come.
- **Since the second fix of [STO-79](sto-79-way-that-no-core-keeps.md),** such a refusal says only that no allowed path is known. A beacon that these rules miss
  makes it early, and no longer false. The rules stay, since they decide whether a sender waits.
