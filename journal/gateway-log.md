# The gateway's log, and its front

## The problem

Release 0.3 remembered no key, and kept its audit record in a file that operators rotate, with a write-ahead log beside it and
paths in `/dev/shm`. Keys that settle need a memory that survives crashes, takes 100,000 keys a second for ten minutes, and opens in seconds.
In a study with 10 million keys, a segmented log with an index in memory made 179,000 to 203,000 payments a second durable, RocksDB and fjall 36,000
to 47,000, and SQLite and redb under 9,000. The store's log was no use: it is read whole and rewritten whole. `tessa-disk` gave the lock and the atomic small files.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What a failed sync means to callers | Nothing but delay. The same records begin a new segment, under the same numbers | A "sync failed" event: each state machine would have to undo what it had put |
| The last group at a start | Written again to a new segment, by the same code | Trusting it: after a kill it may be in the page cache alone, marked clean. Rewriting in place: a second mechanism, and a bad sector would stop every start |
| Torn tail or damage | A frame that begins a group proves all before it | Cutting at the first bad frame, which drops what follows a flipped bit in silence |
| The index | 90 bits of a keyed hash and a place, in 16 bytes | A shorter hash that is checked on the disk: a put would need a read. 76 bits would meet once in 400 years at full rate |
| The clock of retention | The time for which gateways have run | The wall clock: a step forward, or a long stop, would forget keys that clients could not yet ask about |
| Which log in a shared host folder | The one last used at this `--listen`, else `--bind` | The first free one: gateways that start in another order would swap their memories |
| `--audit FILE` | Lines are made again from the log, and laid over what the file has | A write-ahead log of its own, as in 0.3 |
| A try that stays unknown | One line in `tessa gateway audit`; in the copy an `unknown` line, and another when it settles | One line in the copy too: money that may have moved would have none until the operator acts |
| Room on the disk | `fallocate` | Zeros written ahead: a sync took 0.54 to 0.58 ms against 0.52 to 0.57 on a quiet machine, and 0.21 to 0.38 against 0.34 to 0.42 on a busy one |
| Full seats | Strangers past a pool, then the idle, then the waits for the member with most | Refusing payments past a member's share of seats: it refuses while there is room |

`log_load` with 10 million keys, in memory on a busy machine, one run: 112,000 keys a second were made durable, a start after a crash took 1.45 s and 288 MiB, a hit 6.9 µs
and a miss 0.6 µs. On a virtual disk, 3 million keys went in at 80,000 a second, while groups were still capped at 512 records. On another, 10 million
(7 GB) did not go in within 70 s. A start with a cold cache was not timed.

## What was wrong at first

- **A restore into the same files.** Each write of `head` makes a new inode, so an old one is noticed. An independent model tester copied a running log, paid, killed the
  gateway within 5 s and copied back: same inodes, same id, and `not_sent` for a booked payment. A file's ctime would show that, but also a `chown`, and would then keep a gateway down after a
  crash. A marker file that is renamed at each commit would make every live backup fail. An extended attribute with the number in its name has neither fault. Without such attributes, the 5 s remain.
- **Segments that were removed under a running gateway** went on taking payments. Each commit now looks its file up by name.
- **Retention by age alone** forgot a key whose deadline was a day off, and the same request paid again. Such keys are now written again until their deadline. Waiting with the whole segment would let one key hold up all forgetting.
- **Taking up 0.3's `.wal`** repeated lines if that start was cut short. It now first replaces the `.wal` by one that marks the present file.
- **The trials' model** was too strict at seed 298: a tail that one start had cut came back after a power cut, before anything was durable again. Nothing can have been done on its absence, so
  the model now allows it until the next durable record. Seeds 0 to 20,000 then passed. Three mutants fail them: no sync of the folder, trusting the last group, and forgetting before open keys are carried.

## Sharing it out

A member that flooded shortened everybody's retention to 10 minutes, and could take the last of the disk.

- **Retention.** When a segment goes early, the keys of the smallest members are written again, with their age. Those members get half of the room, so a crowded log writes at most twice as many final records.
  Dropping only the flooder's keys from the index would write nothing, but one modest key would then pin its whole segment for five days, which at 30,000 a second is 8 TB that nobody may move.
  Without the age, a modest member's keys would never go, until it passed for a large one.
- **The disk.** The rule for every other share holds here too: a member may hold 16 times the room that is left. No record is deleted, so a flood still uses the disk up to that point.

The slots for POSTs do not use that rule. They order a queue by who holds least, and the log only admits or refuses.

## Speed

`gateway_load`, 4 cores a side, on 32 virtual cores (AMD EPYC). The first build against 0.3, in turn, three runs each; other tenants slowed the first round.

| | 31,000 offered, with `--audit` | 50,000 offered, without | Added to one payment, ms |
| --- | --- | --- | --- |
| 0.3 | 17,138; 25,335; 23,771 | 26,686; 34,453; 36,702 | 3.0 to 11.2 with audit; 1.1 to 2.9 without |
| One sending side under one lock | 8,327; 12,111; 11,154 | 6,905; 14,823; 13,526 | 2.1 to 9.2, median 3.1 |

My guesses were the disk, and the 256 POSTs that one member may have at once. Both were wrong. Variants on a quiet machine, 42,000 offered, one run of 3 s each
([patch](patches/gateway-thread-variants.patch)):

| Variant | A second | Kept |
| --- | --- | --- |
| One sending side. Its threads ran 61 to 67% of the time and slept the rest | 15,986 | No |
| A sending side for each thread, keys split by hash; the receiver's first thread takes all calls and few POSTs | 24,534 | Yes |
| That, and each request handed to its key's thread. The rows below build on this one | 23,686; 25,493 | No |
| Logs in memory | 23,430 | |
| 1,024 POSTs for one member | 22,916 | No |
| At most one sync in 1.5 ms; the log's thread falls from 32 to 23% | 22,818 | No |
| The receiver's threads as before | 22,538 | No |
| No record of paths after 20 ms | 25,631 | No |
| Two HTTP threads | 23,298 | No |
| The C library's thread caches enlarged | 28,909 | It showed the next limit |

The split sides first each learnt arbiters alone, so a payment to a paused receiver was `not_sent` or `unknown` by its key's hash. They now share that table.

A quarter of the sender's time was in the C library, mostly in `malloc` and `free`, which locks the arena of the thread that made a block. mimalloc was [turned down](cold-caches.md) for all processes,
for its memory. So a patch had `tessa gateway` switch to it. That costs every other process 43 more page faults at its start. In turn, on a machine that others used too, 3 s each:

| | 20,000 offered: median delay, ms | Sender's cores when it kept up | 31,000 offered: a second (p99, ms) | Added to one, ms |
| --- | --- | --- | --- | --- |
| 0.3 with `--audit` | | | 30,674 (385); 30,973 (256) | 3.1; 2.8 |
| The C library's heap | 135; 9.6; 1,518 | 2.46 | 23,987 (933); 26,368 (685) | 2.7; 2.4 |
| mimalloc | 5.0; 4.8; 4.2 | 1.79 to 1.93 | 30,897 (17); 21,653 (1,293) | 2.7; 2.9 |

It has [since been merged](gateway-speed.md) with the replicas' heap. With all blocks in mimalloc, `large_messages_leave_no_memory_in_the_threads_heaps` had not ended after three and a half minutes. It passes since blocks of 10 KiB or more stay with the C library and the trimmer
calls `mi_collect`; the two were made together. mimalloc's memory over a long run was not measured. A gateway that falls behind gets slower, since its clients open thousands of cold connections.
Three syncs of 0.55 ms are most of what one payment gains in delay.

On a quiet machine, 0da8b45a, which has the C library's heap, acknowledged 24,248, 20,080 and 26,738 a second of 31,000 offered for 5 s. In turn with it, 0.3 with `--audit` acknowledged 28,011, 30,994 and 30,928.

### Where a payment waits

31,000 a second was still missed; [a later entry](gateway-speed.md) has why. Past capacity the backlog is in the receiver's inbox, all 256 slots are held, and every core is a third idle or more. A payment crosses six threads there, and on these virtual
machines a sixth of the receiver's time goes to waking and switching. One run of 3 s each, first on a quiet machine with older cores (no AVX-512):

| Variant, each with mimalloc and [the patch](patches/gateway-claims.patch) | Offered | A second | Kept |
| --- | --- | --- | --- |
| As it is | 31,000; 50,000 | 21,419; 20,711 | |
| The C library's heap | 31,000 | 20,369 | For now |
| Without the patch's first part: a key goes to a random thread, and not to its request's | 31,000 | 24,535 | The patch is not applied |
| Without its second: each POST is started by itself, and not a thread's worth at once | 31,000 | 21,935 | |
| 1,024 slots for one member | 50,000 | 15,407 | No |
| That, with two HTTP threads | 50,000 | 17,162 | No |
| That, with no extended attribute at each commit | 50,000 | 17,224 | No |

So the slots were a wrong guess again. With three threads the receiver used 2.4 cores in every row, which pointed at its one lock. Its threads now queue their answers for the first, which feeds them in together.
On a busy machine that took it from 2.1 to 2.4 cores to 1.8, at 19,000 to 22,700 a second. One thread is then 73% busy, and two 34%.

The queue is kept, and was timed only together with mimalloc. In turn with f5a2d216, on a busy machine that shared its disk, with 31,000 offered:

| | A second | Sender's cores | Receiver's | Added to one, ms |
| --- | --- | --- | --- | --- |
| Before | 15,556; 17,313; 17,816 | 2.66 to 2.72 | 2.01 to 2.29 | 3.8 to 5.5 |
| With both | 20,695; 22,390; 19,521 | 2.28 to 2.48 | 1.74 to 1.92 | 3.3 to 5.4 |

That includes all else that changed between the two, such as the record of paths that slow payments no longer need.
The plan was to take the body's digest, the look-up and a task for each call off the receiver's first thread, and split the log's table, whose lock each payment takes five times or more.
