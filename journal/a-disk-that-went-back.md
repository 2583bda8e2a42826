# A disk that went back

## The problem

A payer's disk returned to a snapshot, the gateway started with its usual command, and a DELETE called a booked key `not_sent` ([DS-2](bugs/ds-2-rolled-back-payer.md)).
Every earlier defence looked at that disk: inodes, birth times, the tag. A snapshot sets all of them back, and is byte for byte a disk whose power was cut at that moment.

## The invariant

**A log's silence about a key counts only within the run that first heard of it.** What a record says stays true. That nothing followed it is known only to the process that wrote it.

So the gateway does not try to notice a rollback. It treats every start as one, and takes its evidence from two places that do not share its disk:

| Evidence | Says |
| --- | --- |
| The client's id, which now names the run | Whether a key that the log lacks can have been lost |
| The key's instances | What became of it |

A record names the run that has seen all of its key. Any other key has a **gap**. `sender/sweep.rs` owns the rule: with a gap, an offer needs the void of every other arbiter, and `not_sent` needs that of all.
A single instance, or one ledger, needs no further call to pay, since the offer itself is the question.

## The options

Only the last was built. The others were judged by argument.

| Way | Why not |
| --- | --- |
| Log each start, and doubt only ids whose run the log lacks | Misses a snapshot within a run. And an old id is valid in later runs, so even a run that stopped cleanly says nothing of its keys |
| Refuse every POST under an earlier id | Closes the last hole below, but no repeat would outlast a restart, and every id of 0.4 would be dead |
| A mark in the machine's memory, such as tmpfs | Makes restarts free until the next boot, but needs this rule too. A disk that moves between machines can meet a stale mark |
| The tag at the member's replicas | Exact, with no `unknown`. But each commit would wait for their majority, and a payment needs none today |
| The replicas as witness of stops and of local voids only | The best for users: it would keep a withdrawal from a receiver that is down. It is a second mechanism and a new stored kind, and a group of three gateways has that witness anyway |
| Void everywhere once, and pass the void with a later name | Each restart pushes the rounds further past the deadline, and a lost run has done the same |
| Tie the key to one instance for good | A stored message would wait behind a site that puts it off |
| **Void at the others before each offer** | Chosen. It needs no clock, and no state but the run |

## A withdrawal needs its receiver

Three things cannot all hold: a stored message goes on after a power cut; a DELETE says `not_sent` with no receiver in reach; and a withdrawn message never returns.
The snapshot from before the DELETE is the disk after a power cut, and nobody else has heard. The second was given up. The message stops at once, and is `unknown` until its instances have the void.
One that expires, or whose BIC moves, needs nobody in the run that stored it, since that would end it in a snapshot too.

## What it was seen to do

`settle/trials/rollbacks.rs` takes snapshots at any moment, and goes back three times amid the usual faults, with no option given.

| Of 300 seeds | Without the rule | With it |
| --- | --- | --- |
| A false `not_sent` | 242 | 0 |
| Booked twice | 49 | 0 |

On real processes, three rollbacks under 200 payments a second left 7ac72b3e with 695 false `not_sent` and 12 keys booked twice, of 1,449. With the rule, all 1,435 were acknowledged, once. That is one run of each.

## What it costs in `unknown`s

The older trials, which have no rollback, with the rule off and on. Each has 400 seeds and 20,000 keys, with up to 60 faults in 20 s, so the rates are far above any real one.

| | Not stored, off | On | With an outbox, off | On |
| --- | --- | --- | --- | --- |
| POSTs told `unknown`, amid the faults | 31.2% | 32.8% | 43.8% | 48.3% |
| DELETEs told `unknown` | 9.5% | 13.9% | 6.9% | 22.6% |
| Still `unknown` at the end, of 10,000 keys before a ledger | 0 | 0 | 0 | 0 |
| Of 5,000 with no ledger | 22 | 7 | 20 | 20 |
| Of 2,500 whose receiver has forgotten them | 54 | 450 | 41 | 389 |
| Of 2,500 where one instance settles no keys | 119 | 501 | 144 | 648 |

The last two rows are the lasting cost, and are the operator's. Two more do not show there:

- After a restart, a stored message with several arbiters waits until all answer. One that is gone for good needs `resend --force`.
- A client that never renews its id pays a void at each other arbiter for every payment, and loses failover between them.

An instance that has been down since before the restart cannot say which ledger it has. So a record lists the instances that had named one, and any of them answers for all.

## The tag stays

It is half of a payment's syncs, and this rule was meant to free the payer from it. It does not. `test_restore_after_a_power_cut_is_noticed` loses a void that only the payer knew, and then repeats the POST, which is the first hole below.
A receiver with no ledger has nothing else. Only a receiver before a ledger could do without, and its log may hold sent keys too. This was read from the tests, not measured.

## What is left

| Hole | Why no rule of one gateway closes it |
| --- | --- |
| A try that was told `not_sent` with no receiver in reach is POSTed again after the rollback, and paid | Disk, request and receivers are the same as if that POST were the first to arrive |
| The key went to an instance that neither the snapshot, the request nor the name lists | [WG-1's argument](bugs/wg-1-resend-asked-too-few.md#why-the-rest-stays-open) |
| The operator calls a stored message `not_sent`, or its BIC moves and moves back, and the snapshot has it stored | Nobody else has heard. Asking the former owner after every move would keep all such messages behind a bank that has closed |
| A snapshot of memory is resumed | The run goes on, with the same id |
| The receiver goes back | [RB-1](bugs/rb-1-rolled-back-receiver.md) |

All but the last are [RB-2](bugs/rb-2-limits-of-a-rolled-back-payer.md).

Tracing two fresh seeds found [RB-4](bugs/rb-4-lost-void-ends-a-stored-message.md) and [RB-5](bugs/rb-5-rounds-pass-another-gateways-void.md). Neither is a false outcome.
A third, 911756, settled 1.6 s late: a sweep paused after a call that had only asked who decides, if another key had learnt that meanwhile. It no longer does.

## A lost offer in a slow ledger

A stored repeat voids the other arbiters only up to its round. A model tester had a key booked twice: a lost try with a deadline an hour ahead sat in a slow ledger, another instance answered for that ledger, and a second site took the repeat.

| Way | Judged by argument |
| --- | --- |
| Void the others up to the message's deadline, and keep to one site | The message waits behind a site that puts it off. The choice must be stored, and a further rollback loses it |
| The same, and pass the deadline to change site | A message that ended early is voided just so far. It would return after a rollback |
| Name every offer by the minute, as rounds are | A second try must pass the first one's far deadline anyway |
| **Each instance of another arbiter says itself that it knows of no later try** | Chosen. It logged the offer before the ledger saw it. It also covers deadlines that the repeat does not name |

That needed the receiver to remember the later try. It kept one record for a key, which a void or an offer with an earlier deadline replaced, so even a ledger with one instance had the key booked twice. The record now keeps the latest deadline that was handed over.

The price falls only on a receiver with a ledger and a further arbiter: after a restart, each instance of that ledger must answer before the other gets an offer. An alarm now says when a stored message waits so.
What is left is an offer that has not reached its instance's log as the sweep ends, and an instance that runs 0.4 or whose log has lost it too.

## Wrong guesses

- The gap was first to be "a record from before this start", by its number. Forgetting writes old keys again under new numbers, which would have closed their gaps. So the record has the run.
- Only open and absent keys seemed to need it. A key that is `not_sent` has a gap too, since a later try may be lost. Its DELETE is now a try of its own.
- The id was first the log's, a dot, and the run's. Both example payers of 0.4 refuse an id that is not 32 hex digits, so the run now takes the second half.
- On 3,000 fresh seeds, four stored messages ended early after a rollback, though truly, because an instance had voided a later try. They now pass that void, as they do any other.
- A model tester found four more within the stated limits. A new try forgot the instances of the last, and was booked twice. A sweep left out a BIC's new owner. A sweep that knew no instance passed. And a DELETE after a move asked nobody. Each is fixed.
- One seed of 4,000 repeated a POST with a shorter timeout, whose voids fell short of a lost offer that was still on its way. Another named an earlier deadline than the lost try had. So for a minute after a start, a key that the log lacks under an earlier id is offered and voided as if its deadline were that minute's end. The trials' bound on a round allows for it.
- The trial first let a disk go to any snapshot, also one from a history that had been left. That is two logs with one id, and no rollback.
- A DELETE can now learn the verdict of a key whose message the log lacks. The trials showed it being given to another gateway's message. A POST of such a key gets 500, and a GET the verdict.

## Tests that changed

| Test | Change, and why |
| --- | --- |
| The trials' "never settled" and "not delivered" | They excuse a key with an instance that settles no keys, or that has forgotten it. Those are the last two rows above |
| `outcomes_outlive_a_crash_of_both_gateways…` | The id changes at a start, so it checks that the old one still works |
| The trials' bound on a round's excess | Its exception for a void of every try now covers a DELETE at the other gateway, which can make one |
| The trials' judge, only after a rollback | A booking belongs to its try whatever its round is called, and a DELETE's `unknown` may name an earlier try |
| `a_message_is_stored_until_its_deadline…`, `a_restored_log_does_not_by_itself_send…`, `test_restart_blames_no_name`, `test_message_that_expired_during_a_stop_ends_at_the_start`, `test_after_of_a_waiting_try_outlasts_a_crash`, `test_outbox_outlasts_an_outage` | Each expected `not_sent` from a receiver that was down, after a restart or of a withdrawal. They now expect it once that is back |
| `test_restored_log_asks_an_added_instance.py` | Its backup is of a paused gateway. A restart would keep the messages from the added instance |
| `test_all_that_the_last_release_stored_opens_whole` | It no longer compares the id, but uses the old one in every request, also for a new payment |

## What the new rules cost a calm pair

`gateway_load --seconds 4 --rate 40000`, three times in turn, with all of the rules for wrong answers against none. Others shared the machine and its disk,
so only the last row can be compared, and it shows no change.

| | 7ac72b3e | With the rules |
| --- | --- | --- |
| Acknowledged a second | 37,522; 31,334; 33,154 | 37,486; 23,515; 35,815 |
| Added to a lone payment, ms | 2.6; 11.9; 2.5 | 3.2; 3.8; 2.6 |
| Both gateways' processor time for a payment, µs | 151; 163; 156 | 149; 168; 153 |
