# KN-20: The lab's checker excused too much

- **Found by** the project's own records. [FO-10](fo-10-checker-excused-too-much.md) and FO-19 removed the first excuses.
- **Showed as** runs that counted as held with a busy reply after 1.8 s, with 32 flows short of paths, or with late messages around
  a fault from outside. And as one that broke `delivered_once` although nothing was lost.

## The second reading of bcca5cc

A model that did not write that change read it. It eases nothing, and the simulator's limits for busy are the promised ones. It had two faults, both mended:

- The last second of every fault from outside was not judged, so one of 2 s could never break the promise. No promise gives that second.
  The history now says when the lab last saw the fault.
- The lab read messages up to 250 ms before it heard of the fault, and so missed a flow's first losses. Their lines now wait for that news.

## Causes and fixes

| The lab | Now | Test |
| --- | --- | --- |
| Allowed 2 s for a reply, timed at the asker | It also times replies in the replica: 1 s, 1.3 s for a whole set, 3 s more if parked (L5) | `busy_when_overloaded_is_broken_by_a_reply_that_leaves_after_its_second` |
| Only reported flows with too few paths, at time 0 | A ninth tally, `enough_paths` (B13), at time 0 and at the end | `enough_paths_is_broken_by…`, `a_flow_has_its_paths_again…` |
| Kept delays only around planned events | Late and failed messages are kept until any fault near them is known | `failover_1s_is_broken_by_a_late_or_failed_message_around_a_fault_from_outside` |
| Excused a late hand-over if the sender had been paused | M3 has no such exception, so it is gone | `delivered_once_is_broken_by_a_message_handed_over…` |
| Counted as lost what a lagging host had not come to at the end | What it never handed over is refused. The rest is unknown. Both break `busy_when_overloaded`. A host that has caught up and says nothing still breaks `delivered_once` | `a_sender_that_is_behind_at_the_end…` |
| Could read a last acknowledgement without its delivery | All queues are read up to one instant | `no_line_is_read_ahead…` |
| Took a scenario's `acl: []` for "allow all" | A policy with no rule is refused (M14) | `refusals_give_the_line_and_a_fix` |

`tests/system/soak/check.py` excused a message for 10 s after any fault. It now gives L6's 5 s, and only after faults that can have taken every path.

**Cost.** A line of history a second for each replica that replies. A run waits up to 5 s longer at its end while flows look for more paths.

## The excuses that remain

| Excused | On what ground |
| --- | --- |
| A flow with no permitted path or a stopped end, and for 5 s after | B6 needs a cached path, and L6 gives a lookup 5 s |
| A reply from a replica that is paused, or not yet listening | It does not run. One that is only starved is not excused |
| Up to 2 s between asking and hearing, if the replica kept its own limit | L5 counts from the reading. The rest is the asker's wait for a processor |
| Too few paths within 5 s of a fault | L6 |
| Too few paths without a link that failed twice in a minute, while it is listed as down, and 5 s more; 37 s after its repair at most | L4 and L6 |
| A segment missing with under 4 s to live | Servers stop 2 s early, by a clock that may be 2 s ahead (S7) |
| A segment missing within 3.3 s of its link's signed "up" | A complete answer may go by a report of that age (L2) |
| A segment saved up to 10 s after its signer's root was replaced with new keys | That counts for 5 s more (T6), and a save may take 5 s (S1) |
| A segment that a revoked key has signed | B4's "until revoked", and T8 |

## What a second reader found weaker

An independent model tester found two cases that these changes let through. Both are caught again.

- A sender that hung for good with nothing in flight kept every promise, since what it never handed over counted as refused, and no more.
- `record/check.py` judged no delay where it saw no fault, so a slow message just after one was no longer timed.

The reader also found two new excuses wider than their promises. Any pause of a replica excused a reply however late; its time now runs from the pause's end.
`enough_paths` leaves out a link for 37 s after any fault, though L4 holds down only one that fails twice in a minute.

## The last three gaps

| The lab | Now | Test |
| --- | --- | --- |
| Made no lookups for a fault from outside, and judged none | It asks as for its own events. An answer counts if the cut was still seen after it | `a_cut_from_outside_must_leave_lookups…`, `a_run_asks_for_a_link_that_was_cut_beside_it` |
| Excused a missing segment during any fault on its link and for 10 s after, or for as long as the replica said that the link was down | Only a signed "down" excuses, until 3.3 s after the "up" | `a_link_that_is_signed_up_excuses_no_longer…` |
| Counted no path over a link for 37 s after any fault, however slight | As in the table above | `only_a_link_that_failed_twice…`, `a_slightly_harmed_link…` |

On the history of a 12-minute audit, the stricter rule missed 16 of 398,557 segments, and the old one 15. All were signed with a key that had just been
revoked, of which the lab was not told. The history now names that key, and each saved segment's keys (`a_revoked_key_excuses_only…`).
At first it named only the member, and a second reader found that this also excused segments under the next key.

**Cost.** More lookups of the lab's own around faults from outside. An earlier `lab check` refuses a history with a `key_revoked` line.
**Left.** The lab cannot know of a firewall's cut.
