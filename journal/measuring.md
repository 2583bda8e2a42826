# Measuring two million messages a second, exactly

## The problem

The report must account for every message, although hosts are killed and paused, a run can last
half an hour, and each machine may hand in only 50 KB. And the measuring runs on the machine that it
measures.

## Where the counting happens

| Option | Why not, or why |
| --- | --- |
| Each host counts, and reports at the end | A killed host takes its counts along, and "delivered once" cannot be checked across its restart |
| Each host logs to a file | 96 bytes a message is 5.8 GB for the 30 s peak, on the disk that 1,260 replicas sync to |
| **Hosts write notes into mapped queues; the run's own process counts** | No system call and no wake-up for the host; notes survive SIGKILL; one checker sees both ends |

Only the last was built. Send times, sizes and contents are pure functions of the seed, the flow and
the message's number. So the receiver can check every byte, a restarted host finds its place, and the
collector knows what a dead host still owed. Each flow's acknowledged and delivered messages are kept
as runs, so memory follows the gaps and not the count.

Messages under 12 bytes cannot carry their number. They are matched to the oldest such message
still on its way, which can overstate a delay but never understate it, and are judged by count.

## Across machines

Counts alone can hide a loss: one message that is acknowledged but never arrives cancels one that
arrives but is never acknowledged. Lists of exceptions do not fit a part under overload. So each
machine adds what was acknowledged to an invertible Bloom lookup table and subtracts what arrived. In
the sum over machines all that agrees has cancelled, and the rest can be read back by name. The table
holds the ends of runs, not single messages, so it costs nothing during the run, and a burst of
failures takes two entries. It is 21 KB, and reads back about 450 differing runs.

That is not enough when a whole busy machine is cut off. The report then says
`messages.unreconciled`, and `delivered_once.checked` drops to the two comparisons of totals that
were really made. If a machine gives no part, [the rest are compared in pairs](missing-machines.md).

Clock offsets would go straight into the delays, so each machine measures its offset from the first
as NTP does, and moves its time 0. The report states the error that is left.

## What went wrong: the collector starved

I had assumed that one thread with under a core of work would keep up. It did on small networks. At
full size and 200,000 messages/s the machine saturated, and a fair scheduler gave the lab's own
process 0.2 cores among about a thousand runnable ones. The queues, sized for 1 s, filled; hosts
waited for room 13.6 million times, a millisecond each; and an event planned for 6 s came 47 s late,
because it queued for the collector's lock. The measuring turned an overload into a collapse.

Hosts still wait when their queue is full, since dropping a note would falsify the count. But now:

- The nodes run at a lower priority than the lab's own threads, and the collector's lock is fair.
- Queues of 4 s were still too small: in an overloaded run resends multiply the notes, and hosts
  waited 820,000 times. Larger queues would have cost their whole size in memory, since a ring touches
  every page in turn. So an empty queue now rewinds to its first word, and each has at least 8 MB.
- Paths and failures, which come by the million in a bad run, are packed as words in place of JSON.
- A profile showed the collector verifying segments and, for every lookup, searching the names of
  all stopped nodes. It now verifies under half as many, and the search is a hash lookup.

`details.host_waits_for_collector` appears in the report if a host ever waited.

I also suspected that page faults on the mapped files would wait for the file system's journal. During
a full-size run, 4,000 such faults took 16 µs on average and 0.9 ms at most, and none slept (2 µs
with `memfd`). The files stayed.

The measuring got in the way once more. To time `recovered_ms` after a rollover, each host looked at
its flows every 20 ms and parsed their segments with the checker's own reader. In a profile of a
rollover with new keys, that parsing alone was 4% of the machine, just when the hosts needed it. They
now look every 50 ms, use the segments that they have already decoded, and ask about each signer once.

## Many events made the hosts wait again

With 90 short `degrade` events at 500,000 messages a second, hosts waited for the collector and the run
had delays of 13 s. The checker's cost grew with the events in three ways:

| Work | Was | Is |
| --- | --- | --- |
| A message's delay, for each event's window | Noted in every open window, about 24 of them, each a miss in the cache | Noted once. The windows' ends cut time into slices, and a window is put together from its slices when it closes |
| A transmission, for each lossy link | Its path was searched for each fault of the last 12 s | One flag for each path says whether it crosses any such link |
| Which flows still had a path | A search of the topology for every flow, twice for each event | Only for a flow that would raise the worst figure or break the promise |

The three were changed together, and not measured apart. With the 90 events at 300,000 a second among 12,000
endpoints, on four machines of 8 cores that this load about fills, the lab's own processes took 0.57 and 0.52
cores before (16f9847), and 0.30 and 0.43 after (a63b461). No host waited in any of those. The full-size
case was not run again on a quiet machine.

A faster checker only moves the limit, so the queues now hold ten minutes of notes. They had been kept
to 10 s for a reason that we found only on reading the checker: it closes a window 12 s after its end,
so one queue that is read far ahead of another makes messages look lost. Each round now reads all queues up
to a common time, at most 2 s past the last round's, and the lab's own lines wait for their turn.

## Stories between machines

Only a receiver knows a message's delay, and only its sender knows its attempts. Sending attempts along in the
message would change what is measured. Each part lists both kinds instead, and the merge matches
them. A sender ranks its messages by the midpoint of the last attempt and the acknowledgement, and a
part takes as many as fit its 50 KB. In runs with a few slow messages, the slowest had its story. In an
overloaded run it often has none, since thousands are equally slow.

## Late hand-overs, and a false alarm

The first run that checked "never later than 2 s after the deadline" found 21,785 such messages, all
of those that we looked at from one starved host. It read the clock once for a batch, was kept from its core for
seconds, and then gave the library a timeout that was too long, or one of zero, which still left.
Both the lab and the library now fix a deadline when a message is submitted.

A receiver can be stopped between taking a message and reading the clock, so it also notes when it
asked. That is the time which is judged.

Probes look like messages on a link, and are sampled and held against the policy like them. In three
overloaded runs the checker flagged 3 to 53 packets, and all that it named went from core to core. We take them
for control traffic that a router had stripped of its class. Knowing that by its service address was not
enough, since replicas address each other directly, so the collector now leaves out what comes from a replica's address.

## What the measuring costs

In a profile at 150,000 messages a second, the load's own code was about 9% of the hosts' CPU, and the
collector half as much. Most of both was waiting for memory. On 120 machines, two fifths of the collector's time went to
signatures of segments that it had not seen before, which is its job.

## What the figures mean where the definition leaves room

- `endpoints_hit` counts the senders that used the link in the 5 s before. Counting those that lost
  a message would reward a host for being slow to move its quiet flows.
- The links cannot tell a probe from a message, by design. So `moved_off_ms` rests on the sender's
  own note of each transmission, while the networks crossed come from the links.
- On a cut link, every transmission counts as a loss. On a lossy one, a loss is a transmission that
  was followed by a resend.
