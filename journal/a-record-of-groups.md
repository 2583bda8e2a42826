# A record of groups under faults

## The problem

[Groups](a-group-of-daemons.md) had been tested by their author, in seeded trials and by a few chosen faults. The tester was a model that wrote none of the gateway.
It took the promises from the manual, and recorded real processes behind HAProxy, which is set up from the manual's own page.

## The record

`tests/system/record/groups.py` extends [the record with snapshots](a-record-with-snapshots.md), and keeps its clients, applications and rules.
Three groups pay each other, two with a ledger and one without. Each seat has an ext4 disk of its own, and their clocks are up to 2 s apart.
Half of the POSTs travel in batches, and most seats deliver batches. A lone gateway that never fails pays each group and is paid by it, which times the pauses.

Each group has one fault after another, at each seat in turn, and every other one at its leader. One in five gets a second on top, of a kind that loses no record.

| A seat | Kinds |
| --- | --- |
| Stops | Killed, stopped, paused, or its power is cut. All three lose their power. A storm of brief faults at all three |
| Is cut off | Whole; from the other seats; from one of them, one way; from its routers. Its lines to the others lose 20% |
| Comes back on a disk that is | Empty, an old snapshot, a copy of its files, another seat's snapshot, full, or hung |
| Runs on with | A disk that is full, hangs or fails every call; a clock that is up to 20 s off |

`group_truth.py` adds the rules of a log that loses nothing. No key that any seat has told of gets 404, and no verdict or `not_sent` is taken back. Every stored message gets its verdict.
Each verdict is listed once, and stands in the audit record of all three seats at both ends. Keys are first only asked for, since a repeat would bring back a message that was lost.
Each run doctors its own record in 23 ways, and has no verdict unless the judge catches them all.

## What it found

**A take-over could deliver an empty body, and call it `acknowledged`.** Each leader decides by its own clock whether a deadline is far enough to store the message, and storing moves the body out of the request.
If the old leader had not stored it and the new one did, the new one went on with the old try and the emptied request. Where the old leader's offer had been booked, the second was a conflict, and the payer was told `rejected` of a booked payment.
Clocks that are 2 s apart are enough. It is fixed, every offer now checks its body's length, and `test_take_over_keeps_the_body_whatever_the_clocks.py` pins it.

It showed once in 3,260 faults, and only because a clock fault happened to meet a deadline of 70 s. With standing skew and deadlines of 60.5 and 61 s, it hit 14 keys in four runs of two minutes, and none since the fix.
**Numbers of faults found less than aiming the load at a threshold did.** The trials had missed it since one decision to store served for all leaders.

The rest was smaller, and is fixed unless it says otherwise:

- A seat that was cut off from the others, or whose disk hung, held offers for 1.5 to 1.9 s. A stop paused receiving for longer than a kill did.
- A founder that came back on a backup from before the founding advised emptying the other two, which had the only good log.
- Without a ledger, a seat that delivers batches counted as one that delivers nothing.
- When all three disks go back, a POST that still waits in a proxy can be paid after its key's `not_sent`. So it can at a lone gateway. That is a limit, and the manual now states it.

## The counts, after the fix

Nine runs, one of them with the lone gateway on 0.4, and one with 1.5 MiB of files a second:

| | |
| --- | --- |
| Faults | 1,500, of them 880 at a leader; 56 to 92 of each of 21 kinds |
| Keys; requests; bookings | 201,792; 1,016,788; 185,580 |
| Stored messages | 11,075, with none missing |
| Second bookings, false outcomes, keys that stayed `unknown` with a ledger | None |
| Keys that an operator settled, without a ledger | 1,527. That application also fails on purpose |

Four later runs added 1,273 faults, and broke no rule either. One of them lasted 15 minutes, past a `--keep` of ten, and two of its three groups had forgotten keys by its end.
The other three had the index of older keys on the disk, but were too short to do much with it.

The pause is the longest time in which a group had no payment decided. These are for faults of 1.5 s or more that came alone. The machine had a load of 100 or more on 32 cores,
where a follower's faults show gaps of 0.3 s too, so a quiet one should do better.

| The leader is | Paying: median, worst | Receiving |
| --- | --- | --- |
| Killed | 0.47, 0.89 s | 0.49, 1.02 s |
| Stopped | 0.29, 0.47 | 0.44, 0.66 |
| Paused | 0.55, 1.00 | 0.55, 0.80 |
| Cut off | 0.53, 0.80 | 0.60, 1.15 |
| Replaced by an empty or old disk | 0.50, 0.99 | 0.47, 0.84 |
| On a disk that hangs | 0.71, 1.07 | 0.69, 0.87 |
| On lines that lose 20% | 0.64, 1.30 | 0.80, 1.36 |
| **Without its routers** | **2.33, 4.47** | 0.40, 1.02 |

Of all 619 faults that hit a leader alone, 589 paused paying for under 1 s, and 592 receiving. A leader without routers waits on purpose, since a payee that is down looks the same.

## My own mistakes

- A full disk seldom raised an alarm at first, since a seat takes 4 MiB ahead. The fault now stores three files too, and 78 of 116 do.
- Power cuts brought back a filler that I had deleted, and damaged a backup that I had copied, since I had synced neither. Both looked like a seat that never recovers.
- A clock that is 90 s behind stores a message of 2 s, which then waits out the step. The manual says so, and the steps are now 20 s at most.

## Not covered

Two machines in one seat, seats that are far apart, a BIC that moves, and more than 400 new keys a second. Founding was tried apart, with up to 14 kills, power cuts and emptied disks, and held 16 times of 16.
