# Older keys' index is on the disk

**Problem.** Every remembered key took 16 to 32 bytes of memory, so a log stopped at 72 million. With the default `--keep` that is 155 payments a second, and at 100,000 it is twelve minutes.

Nearly every look-up is for a key that is new. So what counts is a miss with no read, and no work for the writer. A hit is a repeat, and reads the disk anyway.

## Options

| Option | Why not |
| --- | --- |
| fjall, RocksDB, redb or SQLite as the index | Not built. [As the whole log](gateway-log.md) they made 9,000 to 47,000 keys a second durable. None goes through `log::Disk`, so the seeded crashes, torn writes and full disks would not reach it. And keys are forgotten by segment, which a general store needs a tombstone or a pass for |
| Look into each segment's summary, behind a filter each | 1,000 million keys are 10,000 segments, and so 10,000 probes for each new key |
| Map the files, and leave it to the page cache | A page fault would stop a thread with all its connections, and a read error would be a signal |
| Sorted files with a table of their blocks in memory | Memory would still grow with the keys. Ids are a keyed hash, so arithmetic finds the block |
| **Runs of whole segments, merged by fours, with a Bloom filter each** | Chosen. About 600 lines. The filter is our own 40, since it must be halved without its keys, and needs no hash |

## Rules

- **A run is only a shortcut,** as a summary is. It is made from the summaries, is in no backup that matters, and a start with `--new-id` makes all anew.
- **A miss must be proven.** A block has a checksum that covers its place in its run. A bad one gives the key no outcome, raises an alarm, and removes the file for the next start to make again.
- **Memory is bounded, and speed gives way.** Filters have 2 GiB together. Past that the largest is halved: one new key in 1,000 passes at 16 bits, one in 30 at 8, and one in 3 at 4.
- **Open keys stay in memory.** A run lists those that were open at its end, so a start reads no summary of an old segment.
- The old limit of 72 million now counts only what has not been spilled. It is reached only if runs cannot be written.

## Figures

`log_load FOLDER 13000000`, one run on four busy cores and a shared disk. The folder had 9.0 GB, of which three runs took 0.3.

| | Now, 13 million keys | [Before](gateway-log.md), 10 million, in memory |
| --- | --- | --- |
| Made durable, a second | 104,000 | 112,000 |
| A start after a crash | 0.27 s | 1.45 s |
| Memory then | 45 MiB | 288 MiB |
| A hit; a miss, from the page cache | 20 µs; 1.9 µs | 6.9 µs for a hit |
| A start with all runs removed | 5.8 s | |

Nothing was run beyond 13 million keys. The manual's figures for 1,000 million are arithmetic, and so is the claim that merging keeps up with 100,000 a second.

Two running gateways had both written a run after 2,188,000 payments. 4,376 keys from all of that time were repeated while they ran, after both were killed, and through a further gateway, and none was booked again
(`test_keys_outlast_their_move_to_the_disk.py`, with `--full`; one run of 165 s). `repeats_are_answered_from_an_index_on_the_disk` is its short form. No running gateway has merged runs yet.

## What went wrong

- A run first named its history by its last segment's header and the next record's number. A test with two histories of one log passed another's run for its own, and paid keys read as new:
  both had begun that segment at the same age. It now has the next segment's whole header. The last segment can be replaced, so a run ends two before it.
- The keeper asks of each open record in a segment whether it is still its key's last. That would have been a read for half of all records, so it asks the summary first.

The seeded trials of logs, gateways and groups spill after 12 records, with filters of 4 KiB, so all their faults meet runs.
