# A record with snapshots, restores and two payers

## The problem

The rules for [naming the log](naming-the-log.md) and for [a disk that went back](a-disk-that-went-back.md) had been tested by their authors, mostly in the seeded trials.
The record in `tests/system/record/load.py` restores logs, but rolls no disk back, and its clients go straight to their own gateway.

The tester was a model that wrote none of the gateway. It took the promises from the manual, recorded real processes, and then read the change and guessed.

## The promises, and the rules that check them

| The manual says | `record/truth.py` looks for |
| --- | --- |
| A key is booked at most once, however often it is sent | A second booking, at any instance; another body; an instance that was not named |
| `acknowledged` and `rejected` are the application's word, with its answer | One that the books lack, or had not yet; another answer |
| `not_sent` holds up to its deadline, and covers the request's | A booking before any later try was POSTed |
| After a DELETE's `not_sent` you may pay another way | Any booking of that key; an invoice that is paid both ways |
| A stored message is offered until its deadline | One that ends sooner with no DELETE, ruling or lead |
| A follower leaves after its lead | One that is booked first |
| Each outcome has its status, and no other reply has an outcome | Any other pair |
| With a ledger all settles, and without one the operator settles it | A key with no final outcome, unless a log was replaced where no shared ledger can speak |

The audit record, `/v1/outcomes`, policies, lateness and moves of a BIC stay with `load.py`.

## The record

`record/snapshots.py` has two payers, of which a balancer picks one for each request. Seven receivers share a ledger, have their own, or have none.
Clients store the id, repeat, give later deadlines, store messages, DELETE, and then pay another way. One in ten names no log until it gets 428, and one in seven uses an id that is seconds old.
Four faults run at a time. At the end every key is repeated, both payers go back once more, and every key gets a DELETE.

| Way | Why not |
| --- | --- |
| Add rollbacks to `load.py` | Its rules that no key or audit line is lost, and that a verdict stays, would each need an excuse |
| **A second story and checker, on its gateways, applications and faults** | Chosen |

Each run also doctors its own record in 14 ways, and has no verdict unless all are caught.

## What it showed

**On 0.4** it failed in 6 of 6 runs of 12 s, with about 700 keys each. DELETE called 248 to 594 booked keys `not_sent` (DS-2), and 2 to 21 were booked twice.
With no fault at all, the clients that name no log had 4 booked twice (DS-1).

**On 00881cf9,** in 16 runs of 12 or 60 s, no rule was broken. One had three receivers on 0.4.

| Of 28,394 keys, and 398,001 requests | |
| --- | --- |
| Faults | 608, of which 89 rollbacks and 53 restores; and the 32 last rollbacks |
| Bookings; those that the payer's disk lost amid the load | 24,311; 8,038 |
| Keys that paid an invoice another way | 1,793 |
| At the end: `acknowledged`, `rejected`, `not_sent` | 19,501; 2,136; 3,844 |
| No outcome but 421, since the payer's log had `--new-id` and the instances share no ledger | 2,899 |
| `unknown`, since a receiver with no ledger had `--new-id` | 14 |
| `unknown` for any other cause | 0 |

The 421s are many because every key is asked again, also one whose outcome its client had long had.

**365 of those keys are not judged,** since both their payer and a receiver with no ledger had lost them, which [the manual's limits](../docs/operate/log.md#restarts-and-snapshots) exclude.
That limit is real: 117 of them were booked twice, and DELETE called 153 `not_sent` though they were booked. The receiver had `--new-id` each time, which does not help against a payer that has lost the key too.

The gateway of f22a2d26 had 80 runs, 20 of them of 120 s, with 169,865 keys and 3,566 faults. None had a false outcome or a second booking within the limits.
Seven long ones, on crowded cores and with 30 s to settle, left 38 keys without an outcome. 36 were the client's mistake below; the other two still read `unknown`, and had outcomes after the DELETEs.

One run of `load.py` failed on an alarm, which named a link that had been avoided for 81 s, some 40 s after the last fault. It was not traced.

## The guesses

The random record found no wrong answer. Reading the change did, in tests of a few seconds: `gateway_log/test_rolled_back_disk_asks_all_that_may_have_a_key.py`.
The record's clients never change a key's instances, and its names never move, which is where most of these lay.

| A rollback, and | Was | Now |
| --- | --- | --- |
| A new try at another instance than the snapshot's last | Booked twice | Fixed |
| A DELETE of an open key that its BIC's new owner has booked | A false `not_sent` | Fixed |
| A DELETE after a move, and the BIC moves back | The withdrawn message was paid | Fixed |
| A repeat by a name that leads nowhere | `not_sent`, with nobody asked | Fixed |
| A stored repeat, while a slow ledger holds the lost try | Booked twice | Fixed, unless the ledger's gateway has lost its log too or runs 0.4 |
| The operator's `not_sent` of a stored message | It was paid | Open, as [RB-2](bugs/rb-2-limits-of-a-rolled-back-payer.md) |
| A DELETE of an ended key, after a move | Held | |
| A name that has dropped the instance which booked it | Held | |
| A withdrawal while in doubt at an added instance | Held | |

The records found two stalls. A POST got 500 for ever once a DELETE had learnt a lost key's verdict, while the manual said to repeat it; it now says to GET.
And after a plain restart, a DELETE that came before the names dropped its name, so the key stayed `unknown` before a ledger. It now gets 507 ([RB-3](bugs/rb-3-delete-before-the-names.md)).

## The tester's own mistakes

- A client that had been told `not_sent` only asked with GET, which is 404 for ever once the disk has lost the key. It now sends a DELETE.
- The receiver's operator settled only keys that the application had seen. A gateway that is killed between its record and the POST leaves one that it has not. The operator now reads the audit record.
- Only keys from before a receiver's `--new-id` were expected to stay open. So does one that is offered just after it, by a payer that still names the old log.
- A client that was told to give addresses in place of a name forgot that, if the balancer next picked the other gateway.
- `check.py` took a slow ledger's `unknown`, to a DELETE for a replaced log, for a verdict that had changed.

## Not recorded

Snapshots of memory, clocks that jump, forgotten keys or moving BICs together with a rollback, more than 60 keys a second, and more than one machine.
