# Paying through a group

[Three seats share one log](three-gateways.md), and only the leader runs the sender and the receiver. Yet a client or a peer may reach any seat, and a former leader does not know that it is one.
These rules are in `settle/relay/`, `sender/take_up.rs` and `receiver/holders.rs`. They run in seeded trials, with the real machines, and [in daemons](a-group-of-daemons.md).

## The rules

Each seat has a **session** with the lead, which keeps its order and may end at any time.

13. A seat keeps each client's request, and relays it in each new session, with the time that it has waited. After 1 s with no session it gives no outcome.
14. A try's record names the request that opened it. If a new leader gets that within 250 ms, the offer goes on, in doubt. Other open tries are voided, as after a restart.
15. Only a verdict is given on a lead's own word. Any other reply waits for a commit that begins after it.
16. Each seat has its own address, and all name one arbiter. So any is a **deputy** for another.
17. The seat that gets an offer is its **holder**, and keeps the body. `Handed` names its call, and it POSTs only once that is committed.
18. A holder tells whoever leads what became of each call that a lead may have recorded, until the reply comes. That counts only for the hand-over which it names.
19. Nobody else hands that key over or voids it. The operator is refused until the holder has spoken, or its seat has a later run.

| The study | Built | Why |
| --- | --- | --- |
| A relayed request revives its try | Only the request that opened it, and only at once | A repeat can come days later, or lie in a paused leader's socket. Its offer could then reach a receiver that has forgotten the first |
| A reply waits for a commit that began after its request | After the reply | One rule then also commits a holder's answer. It costs a further commit for `not_sent`, 404 and 202 |
| Rule 19 also binds a former leader's message to a peer without calls | For 62 s after a take-over, or a round's longest time, the payer's operator cannot call any inherited try `not_sent` | A former leader may make any offer that it has recorded, and its deadline bounds that. The holder's way would need the dead seat to be started |
| `Request::is_of_try` must not compare addresses | Unchanged | By reading, a mismatch only has the ledger asked again |
| Try a deputy after 0.4 s | Once it has spoken 0.5 s into the other's silence | With round trips of 300 ms a sound instance is silent for longer than 0.4 s. The deputy's probe leaves 0.25 s after the silent one's, so distance cancels out. It holds for ledgers too |

## The trials

`settle/trials/groups/` has one group pay another, with and without a ledger. Both meet the group's faults and storms, but no clones. Clients POST, store, repeat, GET and DELETE at any seat,
and an operator settles from the books meanwhile. The judge is that of the lone trials. Every key must settle, every stored message be delivered, and every outbox end empty.
5,100 seeds that had not been used before passed.

Each rule was switched off in turn ([patch](patches/group-without-each-rule.patch), for b8d33ca1).

| Without | Fails, of 150 | How |
| --- | --- | --- |
| 14: in doubt | 24 | A false `not_sent` |
| 14: the offer goes on | 32 of 120 deaths of a leader | A needless `not_sent` |
| 15 | 1, and a story | A holder's answer is lost; a former leader says that a paid key has no record |
| 16 | 10 of 10 deaths of the first instance, with no ledger | They are not settled within 1 s |
| 17: once committed | 5 | A false `not_sent`; booked twice |
| 18: the answer is repeated | 24 | Never settled |
| 18: a call that got no word is returned | 5 | Never settled |
| 18: only for the one that it names | 15 | Booked twice |
| 19: a lost holder's key stays handed | 20 | Booked twice; a false `not_sent` |
| 19: the operator waits; the payer's does | 1; a story | A false `not_sent`; it is taken while the offer can leave |
| A new run after a rollback of all three | A story | A false `not_sent` |

One machine dies under about 150 payments a second. The slowest verdict, in ms, in 20 seeds or more:

| Who dies | Median | Worst | Left `unknown`, of 300 |
| --- | --- | --- | --- |
| The payer's leader, with clients at another seat | 442 | 511 | 0 |
| The receiver's leader, with offers at another seat | 420 to 431 | 498 | 0 |
| The seat that gets the offers, leader or not | 584 to 608 | 646 | 0 with a ledger, and up to 8 without |
| The same, if a deputy must wait until it is out | 1,065 to 1,078 | 1,132 | |

The trial's own fault hid one: the seat that got the offers was always the leader. Once it was a follower, 14 of 20 deaths before a ledger cost 5 s or a `not_sent`. Its session had not ended, so the deputy's offer waited
behind its job. A leader now ends the session of a seat that has left its heartbeats unanswered for 300 ms.

## Deputies on real processes

`test_instances_share_the_load_and_outlast_a_kill` kills one of four lone instances of a ledger. Debug builds, on three cores:

| A deputy gets the offer | The worst payment of each run, s |
| --- | --- |
| Only once the instance is out | 1.18 |
| As built | 0.62, 0.70, 0.70, 1.07, 1.08, 1.10, 1.10 |
| Also if the offer has not left (`has_left` dropped from that clause in `deputies.rs`) | 0.61, 0.66, 0.68, 0.73 |

So an offer that the host still holds waits out its second, which the trials do not show, since there every offer leaves at once. The last row was not taken: it puts a try in doubt that had none,
and was measured too late to be tried under faults. [A withdrawal](a-group-of-daemons.md#a-take-over-with-100000-stored) that proves that nothing left has since been built.
With six copies of the test on those cores, the first two rows each missed its limits in 11 runs of 12.

## 100,000 stored messages

From an open log to four sending sides that can serve, in ms, three runs each on a busy machine:

| | A lone start | A new leader | Until that has taken all up |
| --- | --- | --- | --- |
| Each side lists the open keys | 646 to 709 | 346 to 358 | 768 to 790 |
| They are listed once | 282 to 422 | 149 to 156 | 603 to 616 |

A leader takes 256 up at a time, and any that is asked for. A lone gateway takes all up first, so that a record which it cannot use still stops its start.
Two thirds of what is left lists the keys, and reads each record for its body's place. At that rate a full outbox of 500,000 takes 0.75 s, so its take-over would take over 1 s.

## An open try's states

`Attempt` had 15 fields, with a zero time for "no void yet". Its message, its offer and its voids now each have an enum. In 1,000 runs of the lone trials the calls, the draws and the last replies stayed the same.
