# RB-1: A receiver with no ledger goes back to a snapshot (not fixed)

- **Shows as** `not_sent` for a booked key, or a second booking, if the receiver starts again without `--new-id`.
- **Test.** `test_receiver_with_no_ledger_calls_no_booked_key_not_sent` is expected to fail. It is a known issue.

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
