# RB-1 and KW-2: A receiver with no ledger went back to a snapshot

- **Found by** model testers.
- **Showed as** `not_sent` for a booked key, or a second booking, in 3 of 3 runs each.
- **Cause.** The receiver took its log's silence for proof, also about offers from before its start.
- **Fix.** Its silence counts only within an **epoch**, in which the log is known to be whole, and the arbiter's id is the epoch's. A note in `/dev/shm` of the last durable record carries an epoch across a restart of the process. A try in doubt at an earlier epoch gets its verdict if the log has one, and else stays `unknown`.
- **Cost.** One write to memory for each commit, and a page of memory for each log until the next boot. After a machine's crash, the offers that were on their way need the operator.
- **Tests.** `test_receiver_with_no_ledger_calls_no_booked_key_not_sent`, `test_receiver_that_went_far_back_books_no_key_twice`, and for the cost `test_rebooted_receiver_leaves_only_payments_in_doubt_unknown`. The first two reach no replica's mark.

| Way | Verdict |
| --- | --- |
| The payer records the receiver's run, and its doubted calls name it | It needs a new field, so payers of earlier releases stay exposed. The arbiter's id is in every call already |
| A new epoch at each start | Exact too, but every crash of a process would need the operator |
| Let the replicas' marks vouch for a restart | They are written with no wait, so they can show a rollback, but not that there was none |

A first version compared the note with the log's last *durable* record, which at a start lacks the last commit. Every restart then began an epoch, and only RE-2's test showed it. `test_receiver_whose_process_alone_has_died_settles_all_by_itself` now does.

**What is left.** The receiver cannot know a key that it has lost. One that comes with no doubt, as from a second gateway or a payer that went back too, is booked again. A snapshot of memory brings the note back with the disk.
A snapshot from before this release has no `epoch`, and after a reboot was taken for a first start ([TC-5](tc-5-rollback-past-the-upgrade.md)).

The rest was written before the fix.

## Why every fix has a price

Take a snapshot of the receiver's disk, and two histories that go on from it.

1. The payer's last message before a hand-over arrives. The receiver records it, the application books it, and the machine dies before any reply leaves. The disk goes back.
2. That message is lost, and the receiver's power is cut.

The disk is the snapshot in both. The payer has sent the same and heard the same. An application with no ledger cannot be asked. So any rule gives both one outcome, and in the first only `unknown` is true.
The second is every payment that is on its way as a receiver crashes, and those settle by themselves today. A fix would hand them all to the operator. The argument holds for any protocol, since each has a last message before the hand-over.

## What was weighed

| Way | What it gives |
| --- | --- |
| The arbiter's id names its run, as the payer's does | True outcomes, and every payment in doubt at any restart of a receiver stays `unknown` |
| The receiver records the offer, and waits for the payer's word to go on | The same, for the payments whose last word is in doubt. It adds a round trip and two syncs to each |
| Replies carry the log's position, which the payer shows in later calls | Notices a rollback only if that payer has had a reply since the snapshot. It narrows the hole, and leaves the first history |

The evidence needs a third place that hears of each hand-over first. A ledger is one, and so is a group of gateways that share their log.

## A second reading: refuted as an impossibility

This was first stated among the promises' assumptions. A model that had written none of it was asked to refute the argument.

The two histories are alike, but they show only that one outcome must serve both, and `unknown` does. No promise says that a key settles by itself without a ledger. So the table's first row is a fix, and its price is the operator's work after each crash.
The argument also takes the payer and that disk for the only witnesses. The receiver's member has replicas, and [a tag kept there](../a-disk-that-went-back.md#the-options) is exact, for a wait on their majority before each hand-over.

Both take away something that works, and neither is small. That is the state of [KN-13's second half](kn-13-unsigned-reports.md#a-link-between-two-others-a-fix-exists-and-was-not-taken), so this is a known issue too. 0.4 fails the same way.
