# Memory over a long run

## The problem

In the [audit](audit.md), routers and replicas still gained 0.4 and 0.8 MiB in the second half hour, and `lab run`
about 1 MiB a minute. Resident memory cannot tell a leak from the allocator. So every process logged glibc's
`mallinfo2` every 20 s, through a preloaded library, and heaptrack was attached to a few for some minutes after the warm-up.

## What it was

None was a leak.

| Process | Cause | Now |
| --- | --- | --- |
| Router, replica | Each next hop's queue kept the size of its largest burst, also for hosts long gone, up to 256 queues. The receive buffer's 2 MiB were touched page by page | Both are freed once a minute |
| Router, replica | glibc returns only the end of its heap | `malloc_trim` once a minute. Not in hosts: that heap is the application's |
| Replica, host | The memory of good signatures fills for hours, to 2.7 MB. Found by reading; it was small in the profiles | A generation goes when its segments have expired |
| `lab run` | Each flood freed a 2 MiB buffer in a thread of its own, and glibc kept it in that thread's heap | Large blocks are mapped on their own |

We had suspected the checker's memory of signatures for `lab run`. It held 0.3 MB of the growth; it is now cleared every
5 minutes. Two cures failed before the right one: `malloc_trim` leaves the end of other threads' heaps alone, and starting
each event's thread only when it is due still went round all the heaps, which the scraping threads had made.
With 48 floods in 150 s, `lab run` grew to 95 MiB on `90dda6e`, and stays at 8 MiB with `9b789e9`.

## The long run

Mean anonymous MiB of the processes that lived through the audit's seed 4001, on cores shared with compilers.
The base run was stopped after 18 minutes and drew other faults; the audit's own table has an hour.

| Minutes | 0-5 | 10-15 | 15-20 | 20-25 | 30-35 | 35-40 | 40-45 | 45-48 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Router | 1.6 | 2.2 | 2.3 | 2.4 | 2.5 | 2.4 | 2.6 | 2.7 |
| Replica | 2.8 | 3.4 | 3.6 | 3.6 | 3.7 | 3.9 | 3.9 | 3.9 |
| Host | 3.8 | 4.3 | 5.2 | 5.3 | 6.3 | 6.3 | 6.3 | 6.3 |
| `lab run`, before `9b789e9` | 7 | 13 | 15 | 19 | 26 | 31 | 36 | 37 |

That is the code of `c19c966`. On `90dda6e`, routers and replicas were both at 4.3 MiB by minute 18, and rising.

**Nearly flat, and not proven flat.** Routers and replicas each gain 0.3 MiB from minute 20 to 48. A router's figure now
rises and falls with the last minute's bursts. Replicas' bytes in use stood still for the last 13 minutes; what they gained before
is not traced. Hosts keep their high-water mark. `lab run` has had no long run since its fix.
