# Keys that settle

## The problem

The gateway of 0.3 forgot every key, and inferred outcomes from time: "not sent" meant that a deadline had passed, and "ask after" that one
would have. So a silent repeat paid twice, or was told "not sent" for a delivered payment ([GW-90](bugs/gw-90-repeat-told-not-sent.md)), and nothing ever settled an
"unknown". Some 30 fixes had each made the dating of a request better, by asking the kernel more, and each left a way to hold a request up unseen.

**An outcome is now a record in one place.** [The protocol](../docs/reference/protocol/payments.md) has the rules. They were first explored as a model of one key with no clocks, in every
order of events. This entry is about what building them added.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What a record holds | The key's whole state, so the last one counts | Events that are folded. They are smaller, but the log, its reader and every migration would need the rules |
| A failed sync | The log writes the records again elsewhere, so the machines see only "durable up to here" | An event for the machines. Each waiting state would need a second way out, and a record that failed may be on the disk anyway |
| What names a try | The client's `deadline` as given, even if a timeout ends it sooner | The effective end. A silent repeat of `timeout=2&deadline=+30s` would then be "later", and pay after `not_sent` |
| An open try after a restart | Voided at once | Offered again if a repeat brings the body. A clock that stepped could then let an offer outlive the receiver's memory, and offers would need a horizon too. The cost: a crash turns tries that had not arrived into `not_sent` |
| The receiver's horizon | One for each member, over the times at which tries were opened | One over deadlines. A single deadline in 2500, from anybody, would make every later void "forgotten" |
| Calls for a key whose POST runs | Parked, and taken anew when it ends | Sharing its answer. That needs a rule for each pair of operations, tries and fingerprints |
| A sync of `returned` before the decline | None | The model has one. Losing the record leaves the key handed, which is as safe as a crash a moment earlier, and a hung disk can still decline |
| The fingerprint | Type and body, computed by the receiver. The sender compares members itself | With the receiver in it, one ledger behind two networks would see false conflicts |
| Keys of plain messages | Not looked up | 0.3 promised that two POSTs are two messages, and its applications answer a duplicate with a second reply |
| A crashed sender's networks | The last message's paths in the first record, a record at any other path, and the receiver's list in a void's reply | A record 20 ms into each offer, which a kill could [precede](bugs/kn-18-refusals-without-a-line.md). A record before each first packet: a third record for every payment. Nothing at all was tried first, and left 9 of 46 lines without networks |
| An offer to an instance that may have crashed | A describe every 0.5 s, if another instance of the ledger could settle it. Silence to that counts as a lost offer | A short deadline for the offer, by which the receiver would refuse a slow application its work. A second offer after 1 s, which doubles the load on a ledger just when it is slow |
| Running the machines | A lock. Whoever has an event carries out its actions | A task that owns them, which costs two changes of thread an event. Not built |

## The trials

`settle/trials` runs the real machines and the real log: two sending gateways of one member, two receiving instances, 50 payments and up to 60 faults a seed.
Those are kills and power cuts in the middle of a commit, failed syncs, full and hung disks, lost and restored disks, and clocks that step an hour. Calls and POSTs are lost,
doubled, and held up for 20 s, far past their deadlines, so that no answer can rest on time. Clients repeat, open new tries and DELETE. A judge that has only the application's books checks all
that they were told, and that every key settles whose arbiter still exists. A seed takes 6 ms. CI runs 400, and 150,000 have passed since the last fault that they found.

They found two wrong answers, both at the horizon, which the model leaves out:

- The log keeps horizons in milliseconds, and the receiver compared nanoseconds. So the newest forgotten key was voided, though booked: 14 of the first 400 seeds.
- The horizon was checked only for a key with no record. After the key was forgotten, another gateway's void gave it one, which then answered the first one's void: 5 of 30,000 seeds.

An independent model tester found what they could not, since no receiver in them changed its arbiter. A DELETE for a lost log believed a new ledger about keys that a log had decided, and one
instance about another (`trials/rollout.rs`). With `--ledger` before an application that had none, a payment was booked 7 times; a 2xx with no `Tessa-Outcome` now ends the offers.
Real processes found that a key with an `é` made the receiver panic, in code that the trials do not run.

### With one rule dropped

Each row is one edit of the source, and the seeds of 400 that then fail.

| Rule | Seeds | Mostly as |
| --- | --- | --- |
| `bound` is synced before an offer | 20 | A false `not_sent` |
| A restart brings doubt | 298 | A false `not_sent` |
| A lost call brings doubt | 400 | A false `not_sent` |
| A decline does not end a doubt | 12 | A false `not_sent` |
| In doubt, only the bound arbiter is called | 13 | Booked twice |
| A DELETE does not end a try whose offer is under way | 400 | A false `not_sent` |
| A peer without calls gets one offer | 9 | Booked twice |
| A void carries the fingerprint | 239 | A false verdict |
| `not_sent` is synced before it is told | 66 | The key has no record, or a false `not_sent` |
| `unknown` and DELETE are synced before they are told | 17 | The key has no record |
| A later deadline never gets an earlier `not_sent` | 5 | Just that |
| A timeout opens no second try | 351 | Paid after `not_sent` |
| A DELETE voids later tries | The first | An assertion in the sender |
| A restored log's open keys may have gone elsewhere | 1 | A false `not_sent` |
| Calls name their arbiter | 126 | A false `not_sent` |
| `handed` is synced before the POST | 38 | A false `not_sent` |
| A log hands a key over once, and voids no handed key | 103 | A false `not_sent` |
| A void is a record | 146 | A false `not_sent` |
| A decision is synced before its reply | 4 | A false `not_sent` |
| With a ledger, only it voids | 200 | A false `not_sent` |
| An offer that waited is looked up again | 2 | A false `not_sent` |
| Another fingerprint is a conflict | 135 | A false verdict |
| Nothing behind the horizon is voided | 16 | A false `not_sent` |
| Only a ledger settles another log's key | 27 | A false `not_sent` |
| That DELETE voids every try | 1 | A false `not_sent` |
| A new try leaves the void in place | **0**; 3 of 5,000 | A false `not_sent` |
| A void never lowers the mark | **0** | The edit changes nothing: an earlier void is answered from the mark, and never written |

"One offer" first survived too. A call was lost only at its deadline, when nothing is offered any more; now a session can end at any time. That row and the one of 5,000 seeds are from after that change.

## What it costs

Without tests, the gateway's HTTP half had 3,760 lines. It now has 2,840, beside 2,810 for the two machines and 2,360 for the log. So it is plainer, with no question to the kernel about a
request's age, but twice as large: it does what it used to leave to each application.

Each hop syncs, so a payment waits for three syncs, and every gateway needs a disk.

## What is left

- A message that goes to a peer without calls as that peer upgrades, and is then in doubt, waits for the operator.
- A ledger is believed about keys that were booked before it had rows, unless a gateway's log still has them.
