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

`repro/record/check.py` excused a message for 10 s after any fault. It now gives L6's 5 s, and only after faults that can have taken every path.

**Cost.** A line of history a second for each replica that replies. A run waits up to 5 s longer at its end while flows look for more paths.

## The excuses that remain

| Excused | On what ground |
| --- | --- |
| A flow with no permitted path or a stopped end, and for 5 s after | B6 needs a cached path, and L6 gives a lookup 5 s |
| A reply from a replica that is paused, or not yet listening | It does not run. One that is only starved is not excused |
| Up to 2 s between asking and hearing, if the replica kept its own limit | L5 counts from the reading. The rest is the asker's wait for a processor |
| Too few paths within 5 s of a fault, or over a link repaired in the last 37 s | L6 and L4 |
| A segment missing with under 4 s to live, or within 10 s of its link's repair | Clocks may differ by 2 s (S7), and the lab cannot tell when each replica heard of the repair. The 10 s are no promise's |

Lookups are not probed after a cut from outside, so B7 is judged only for a scenario's own cuts.

## What a second reader found weaker

An independent model tester found two cases that these changes let through. Both are caught again.

- A sender that hung for good with nothing in flight kept every promise, since what it never handed over counted as refused, and no more.
- `record/check.py` judged no delay where it saw no fault, so a slow message just after one was no longer timed.

The reader also found two new excuses wider than their promises. Any pause of a replica excused a reply however late; its time now runs from the pause's end.
`enough_paths` leaves out a link for 37 s after any fault, though L4 holds down only one that fails twice in a minute. That is still so.
