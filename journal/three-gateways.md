# Three gateways, one log

## The problem

A bank cannot pay from two data centres. A dead gateway leaves its payments in doubt, and a lost disk loses stored messages that it had confirmed.
A study chose to replicate the log's records by Raft, with only the leader running today's machines. Nobody had tried founding, snapshots or forgetting.

`crates/gateway/src/group/` now has that, in seeded trials and as processes. [Payments through a group](paying-through-a-group.md) run on it, and [so do real gateways](a-group-of-daemons.md).

## The engine: raft-rs 0.7.0

It has no I/O, so the trials run the very code that a daemon will. openraft brings its own tasks and timers, and was not built. raft-rs was to be taken only if its two
advised crates are out of reach of any input. Both are in the build. This was read in its source:

| Crate | Its advisory | Where raft-rs uses it | Why no input gets there |
| --- | --- | --- | --- |
| protobuf 2.28 | Parsing can overflow the stack | It parses in two lines, both for a proposed change of members | Packets and the file `raft` are ours, by prost, and are copied field by field. Neither can name a proposal or an entry's type. We never change members |
| fxhash 0.2 | Unmaintained, and its keys can be made to collide | Maps by node id, and by the context of a read | The ids are 1, 2 and 3. We make no reads, and no packet can name one |

It builds on a machine with no `protoc`, since protobuf-build 0.14.1 carries one for x86-64 and ARM64. That is a prebuilt program which needs glibc. The build
fails if `$PROTOC` names one that is not of version 3. raft-rs draws its election timeout unseeded, so each tick sets it.

## The rules

**A start** (`start.rs`). Raft assumes that no disk goes back, and a seat cannot tell whether its own has.

1. Every start hears from both other seats before it takes part: their terms, and the ends of their logs.
2. It saves the highest term, and counts as having voted in it.
3. It drops each request for a vote, its own too, whose log ends before a reported end. Until it has caught up, it keeps each seat's lowest.
4. Each start is a **run**. Seats save and share these, talk only to the latest, and forget what an earlier one acknowledged. An outrun process ends.
5. Heartbeats carry no commit index.
6. An empty seat never begins a log, and takes no part while another is empty or still filling.

**The log** (`log/replica.rs`).

7. An entry is a batch of records, with the log's age. For a lead, durable means committed. Only committed records reach a seat's segments.
8. Each seat syncs its segments lazily, and cuts the file `raft` only behind that.
9. A leader gets a **lead** once its first entry is applied. When that ends, what it has not committed is taken back.
10. A body is replicated before its record, in pieces of 256 KiB.
11. Only a lead carries keys, notes overdue ones and forgets. Its horizons go into the log before any record that rests on them.
12. A seat that is too far behind is **filled**: it fetches the records after its own last, and the outbox's missing bytes.

**Costs.** While one machine is dead, a restart of another stops the group until the third seat is started, if only on an empty disk. Two empty disks stop it for good;
the third then goes on alone under a new id. An idle group syncs once a second. A founder serves nobody until both others have its log.

## Where this differs from the study

| The study | Built | Why |
| --- | --- | --- |
| A snapshot is the segments, copied file by file | Rule 12 | Seats cut their segments at different records, so files cannot be mixed, and an old disk would need all of them again. Records have the same numbers everywhere. So nothing is swapped, a restart resumes, and the audit record comes along |
| Two disks that go back together are not noticed | The log takes a new run | A lone gateway [treats every start as a rollback](a-disk-that-went-back.md), so a site restored from snapshots would have been less safe than one machine. A seat that rests on the report of one which has not caught up either **doubts**, and the leader then begins a run. A take-over or a rolling restart keeps the run, so it needs no sweep |
| Seats refuse another log id | Another group id, drawn at the founding | A log that is founded twice has one id and two histories |
| The tag is for a lone gateway only | A seat writes it, and does not check it | It is off a payment's way there, and `audit --follow` reads it |
| The founder serves alone while the others fill | It waits | Not built. With a large log that is minutes |

A damaged `raft` file needs no telling from a torn one: whatever is lost of it, the disk has only gone back. No vote is saved, by rule 2.

## The trials

A lone log, sometimes restored, founds a group. Whoever leads puts records and bodies, and each later lead must have all that any has confirmed. At the end all three
histories must be equal, with ids and times, and so must the outboxes.

- **Faults:** kills amid disk work, power cuts, pauses, one-way cuts, lost, doubled and late packets, failing, full and hung disks, steps of the clock, audit files that are moved away,
  and disks that are old, copied, damaged, empty or cloned onto a fourth machine.
- **Storms** hold links up and pause leaders, while one disk goes back again and again. The first trial alone found nothing without rule 1 or 2, in 200 seeds each.
- **Stories** are fixed orders of events, on 20 seeds.

Each rule was switched off in turn ([patch](patches/group-without-each-rule.patch), for b8d33ca1).

| Without | Fails | How |
| --- | --- | --- |
| 1: one report is enough | 46 of 400 storms | A confirmed record is lost; two leaders in a term |
| 2: the highest term | 7 of 400 storms | The same |
| 2: having voted | 0 of 400 storms | Rule 4 covers it. Without that too, 1 of 1,500 has two leaders in a term |
| 3: the floor | 22 of 200 | A confirmed record is lost |
| 3: the lowest end | 1 of 200 | Stuck |
| 4: only to the latest run | 2 of 400 storms | Two leaders in a term |
| 4: only from the latest run; saving runs; sharing them; counting only the latest run's report | 0 of 1,500 storms each | Kept by argument. The study saw the last three fail in none of 70,000 seeds |
| 4: forgetting acknowledgements; 5 | 0 of 400 storms each, and 998 of 1,500 without both | raft-rs panics |
| 6: two empty seats | 4 of 200, and a story | A former leader fills them, and records are lost |
| The founder waits for both | 18 of 200 | Stuck |
| The group's id | A story | A seat of the old group is counted |
| Doubt | A story | Three old disks keep their run |
| Nothing is said before it is saved | 17 of 200 | raft-rs panics; a record is lost |
| 7: durable means committed | 89 of 200 | A confirmed record is lost |
| 7: the age is the group's | A story | Keys are forgotten while nobody could ask |
| 7: no segment begins before the age is known | A story | A restart shortens a key's retention |
| 8: cut behind the sync | 7 of 200 | Seats lose their logs, and the group is stuck |
| 9: the first entry is applied | 262 of 400 storms | Two leads put under one number |
| 9: taking back | 11 of 200 | A record outlives its body |
| 9: the bodies are on its disk | 65 of 200 | A stored body is lost |
| 9: a stalled leader steps down | A story | Nobody takes over |
| 10: bodies are replicated; before their record | 189 of 200; a story | A stored body is lost |
| 10: each lead has files of its own | A story | A former leader's late write damages a body |
| 11: only a lead carries | 186 of 200 | A confirmed record is lost |
| 11: horizons | 53 of 200 | A horizon falls below a record that rests on it |
| 11: a follower forgets only what a leader has | 0 of 200 | It is for cost: a follower would read a segment again and again until the leader has carried its keys |
| 12: bodies; synced first; earlier ids | 182, 3 and 19 of 200 | A body is lost; the histories differ |
| 15: the barrier | 3 of 200, and a story | A former leader confirms a read |

From the leader's failure to the next leader's first commit, in 200 seeds, with syncs and packets of up to 2 ms:

| The leader | Median, ms | Worst |
| --- | --- | --- |
| Is killed; paused; cut off | 370; 370; 360 | 650; 660; 390 |
| Has a disk that fails; hangs | 380; 870 | 420; 920 |
| Hands over | 40 | 280 |

With all rules, 6,000 further seeds of the trial and the storms passed, which had not been used before.

## On real processes

`group/daemon/` runs a seat on sockets and a disk. Seats speak TLS 1.3, and both ends show one raw public key. A certificate was turned down, since its expiry would stop all three on one day.

The example `group_load` (b8d33ca1; `gateway_load --groups` has replaced it) puts keys at whoever leads, two records of 250 bytes each, and checks each new leader for the last confirmed one. It sends no payment. One run each, with all three seats on three cores and one
disk, of a machine whose load was 190. So these show that it works, and not how fast it is.

| Keys open | A second | A commit, ms: median, p99 | Pause at 4 kills and 2 pauses of the leader, ms | An empty seat has caught up in |
| --- | --- | --- | --- | --- |
| 1 | 675 | 0.6, 4.3 | 319 to 397 | 0.3 s, at 5,000 keys |
| 200 | 29,800 | 2.7, 10.3 | 322 to 420 | 2.7 s, at 260,000 |
| 2,000 | 59,200 | 15, 45 | 331 to 519, and once 2 s | 26 s, at 1,070,000 |

The 2 s came just after a fill, and was not traced. A seat counts as caught up once it has what the others had at its start, so it was probably still behind, and the new leader needed it.
A fill competes with the load for the same cores, and chases it.

## What was wrong at first

- A seat's segments can be ahead of what it knows to be committed, and it then cannot tell the log's age. It wrote nothing until it could, not even the last group that a start writes again.
  So a leader could not fill the two seats without which it could commit nothing. A seat now syncs that group in place.
- A follower that had filled itself said nothing to a repeated snapshot. If its one answer was lost, it never got an entry.
- A fill left out a file whose only body is empty, and kept files that the group had removed.
- With the first seat standing just as the others stop trusting the leader, they often ignored it, and the next may lack an entry. Voters now listen a heartbeat sooner.
- The first plan let each seat forget by itself, with no entry. But a new record of a forgotten key hides the old one at a seat whose horizon is still low. A void would then be given for a booked try.
- The open keys were sorted under the table's lock, once for each thread. A seat needs that lock for each heartbeat, so a large outbox would have deposed each new leader. This was found by timing, not by a trial.

## What is left

- The founder serves nobody while the others fill. A fill from a lone log that runs would shorten that, since records keep their numbers.
- A restart amid a fill fetches the outbox's bodies again. A body that the leader's disk has damaged is not mended from another seat.
- A seat's counts of refused requests reach the log only once it leads.
- Entries, packets and the file `raft` have no version beyond prost's fields. A seat's `head` has version 3, which a lone gateway refuses.
