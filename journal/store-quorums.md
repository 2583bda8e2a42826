# Quorums without a leader

## The problem

A segment that a majority acknowledged must stay retrievable, although a replica can come back with
an old or empty disk and cannot tell. And all 1,260 replicas may restart at once.

## The choice

Records are signed and merge by newest-wins, so no order is needed. We did not build a Raft variant:
it needs the same catch-up rule for a replica that forgot its vote, and adds an election to every
restart. That is an argument, not a measurement.

One mechanism does catch-up, the sync before lookups and reconciliation. Each replica numbers its
changes; a sibling asks for the heads after its cursor and fetches what it lacks. An idle sync is one
small round trip. A save pushes only records that are new, then asks siblings to confirm their heads,
so a neighbour that sends everything again costs 45 bytes a record between siblings.

## What the starting design left open

- **Incarnations need an order,** but a counter on disk can be rolled back and a clock can be wrong.
  A start guesses from its clock. Siblings echo the greatest number that they know, and a replica
  that hears a greater one than its own goes above it and catches up again.
- **Three of four others are not enough with five replicas.** If two disks are lost together, each
  can catch up from the other and from the two that never had the record. A replica that is still
  catching up therefore counts only when all have answered.
- **Partial is catching.** A ready replica that can only sync with a partial one may miss a record
  that was on the lost disk and the absent one. Its answer is partial too.
- **A wrong clock must not acknowledge what it threw away** as expired. What fails to verify now is
  tried as of the time at which it was first verified. Expiry is judged again at each use.
- **Losing trust does not delete at once.** In a rollover with kept keys, the new certificate makes
  the same segments good again moments later.

Each has a test in `crates/store/tests/replication/`.

## Catch-up time

From the start of reading the log to ready (`tessa_store_catch_up_seconds`), in a generated lab of
100 members on a busy 32-core machine, at 5b36461, when a start still verified its own log.

| Replica | Records | Empty disk, ms | Kept disk, ms |
| --- | --- | --- | --- |
| The fullest core | 744 (0.8 MB) | 134, 388, 104 | 139, 116, 63 |
| The median member | 129 (0.2 MB) | 63, 111, 26 | 22, 83, 20 |

A kept disk was hardly quicker, which should have warned us. When all 1,260 replicas restarted, over
35% of the machine went to checking signatures in their own logs, and lookups took 10 s to return.
Log entries now carry an HMAC, and only entries without a good one are verified at a start. What
siblings send is still verified in full. That was not enough: under 100,000 messages a second on the
same machine, new connections and cold lookup caches still kept the last lookups waiting about 11 s;
[restarting every replica](restart.md) tells the rest.

## On separate machines

A core's three replicas ran on three one-core virtual machines; its routers and 24 children ran on a
fourth, with segments that live 30 s, 500 messages and 20 lookups a second, for 140 s (45bc415). After
each power loss we copied the logs before restarting, and looked in each for every unexpired
registration that the replica had acknowledged.

| Fault | Acknowledged, by replica | Missing | Lookups |
| --- | --- | --- | --- |
| Power loss of the speaker, for 8 s | 69 | 0 | All answered |
| Power loss of all three, for 2 s | 56, 90, 43 | 0 | Busy while they were down, and up to 2 s more |
| The speaker cut off from all, for 12 s | | | All answered |
| The speaker cut off from its siblings one way, for 12 s | | | All answered |
| All three disks at 20 operations a second | | | All answered |
| Power loss of all three on those slow disks | 56, 40, 42 | 0 | Busy for 14 s |
| Power loss of all three, with `fsync` taken out on purpose | 86, 81, 27 | **all** | |

The 14 s are mostly ours: copying the logs and starting the program on the capped disks took 12 s.
The checker was not told of these faults, so it counted that outage against promise 5. All 70,191
messages arrived once.
