# A group of real gateways

The [log](three-gateways.md) and [the rules for paying](paying-through-a-group.md) ran only in trials. This is how `tessa gateway --group` runs them, and what real processes showed that the trials had not.

## The shape

`http::Gateway` had its log for life. It is now three things: the `Daemon` is the process, its `Front` has all that rests on no log, and a `Gateway` has the machines. A lone daemon has one for life, and a seat makes one for each lead.

| Choice | Taken | Turned down, and why |
| --- | --- | --- |
| What a seat relays | The whole HTTP request, with the client's rights and the time that it has waited. The leader runs the same handlers | Parsed orders: each handler, refusal and later request would need a second form. Batches were added meanwhile, and needed no line in the relay |
| How | Frames in one session, which also has the holder's words | HTTP between seats: a connection for each waiting request, all to be made anew at a take-over |
| The leader's own clients | A session with itself, over two queues | A short cut would be a second way, which only a third of the faults meet |
| Rule 15 | `Call::tell` marks a verdict, and every other reply waits for a commit | Judging by status: a batch's 200 has unknown outcomes in it |
| Who admits a client | The seat that it reaches. The token stays there | The leader cannot see a certificate |
| A seat that stops | It hands over, and relays until its listener has closed | A lone gateway's 507: a load balancer needs 0.5 s to notice, and each request meanwhile would fail |
| `--new-id` with `--group` | Refused | Left in a unit's file, it would leave and found anew at each start |

## A take-over with 100,000 stored

`test_take_over_is_quick_with_a_full_outbox`, release build: the slowest payment across each of five faults, in seconds, at 200 a second. Six gateways, the network and the load shared four cores.

| The leader of | At first | Now |
| --- | --- | --- |
| The payer is killed | 0.84 to 1.04 | 0.49 to 0.67 |
| The payer is paused | 0.76 to 0.88 | 0.47 to 0.58 |
| The receiver, which also gets the offers, is killed or paused | 1.05 to 1.06 | 0.54 to 0.57 |

A later run, on a machine whose load was over 300, had 0.64 to 0.97 for the payer and 0.58 to 0.70 for the receiver.

- **The payer.** Two changes, which were measured only together. The receiving side listed and sorted all open keys to find its own few. And a sender takes 256 stored messages up at each poll, "so that it can serve at once",
  but its driver never yielded between polls, since its timer was always due. The trials have no thread to starve. Making the machines still takes 110 to 170 ms, so a full outbox of 500,000 would need about 1.2 s in all.
- **The receiver.** A host holds messages for a silent peer back, and such an offer waited out its second. It is now withdrawn once a deputy has overtaken its instance. The host then says whether anything left, so no try gets a doubt that it did not have.
  Lone instances of a ledger gain the same: 0.56 s in one run, where four of seven took over 1.05.

## A seat that cannot help

An independent recorder, by a model that wrote none of this, found no wrong answer in its first 500 faults, but four pauses over 1 s.

| The seat | Paused for | Cause | Now |
| --- | --- | --- | --- |
| Is split from the other two, and gets the offers | 1.5 to 1.8 s | It waited its second for a leader | It is **stranded** once nobody has answered 120 ms after it stood, and gives up at once. 0.52 to 0.64 s in trials |
| Has a hung disk | 0.9 to 1.9 s | The same. And a leader only stepped down, so that the others had to time out | It is stranded too, and a leader hands over |
| Is stopped, and gets the offers | 1.0 to 1.2 s | The held offers above | 0.88 s at worst, across six restarts |
| Leads, and has lost its routers | For good | Nothing noticed | 3.0 s |

A story for the first then showed a pause of 5 s. A call whose POST was over waited at the stranded seat for its deadline, since that seat still answered probes. It now gets "open", and its payer asks another seat.

**Lost routers.** A host does not know whether its routers live. Handing over after any silence was turned down without a run: with the only receiver down, the lead would go round for ever, and each take-over
keeps the operator from settling for 62 s. So a leader that has heard no peer for 1 s asks the others to probe its last one, and hands over only to a seat that succeeds where it then fails. That is why it takes three bounds on a failover, and not one.
A leader that reaches some peers and not others stays.

## A wrong answer

The recorder later found one key in 60,000 **delivered with an empty body, and acknowledged.** Whether a message is stored depends on the clock of whoever leads. A deadline that was just under a minute ahead for the old leader
was over it for the new one, which moved the body to the outbox, and then revived the old try with what was left of the order. Such an order is now only a repeat, and every offer asserts that it has its record's length.
The trials had missed it, since their clients said whether to store. There each leader now decides that for some keys, and 1 seed of 100 fails without the fix.

## The trials

They now have names that lapse, `after`, and plain messages both ways. 3,000 fresh seeds passed.

| Without | Fails |
| --- | --- |
| A relayed try still waits for what it follows | 20 of 300 seeds |
| A new leader repeats no plain message | 0 of 300, so it has a story, which fails |
| The payer's operator waits 62 s | 0 of 300. Its story fails |

## Distant seats

A seat first dialled its leader once it knew of one. That takes four round trips, and a new leader waits 250 ms for the requests of its open tries. With seats 80 ms apart, 8 of 306 payments were `not_sent` in one run of two.
Each seat now keeps a silent connection to each other, on which a new lead speaks first. The slowest payment across a kill fell from 1.26 s to between 1.04 and 1.09, where one takes 0.25.

## Speed: missed

The targets are 100,000 a second in batches with a p99 under 50 ms, and 5 ms added to a lone payment. `gateway_load --cores 10 --seconds 4` on 32 quiet cores, with no LTO, one run each.
A group's three seats share its ten cores, and all six share one disk. No payment was wrong or came twice, but under overload many were not delivered.

| Ends | Offered | Acknowledged a second | p99, ms | Cores at each end | Added to a lone payment, ms |
| --- | --- | --- | --- | --- | --- |
| Lone, batches of 100 | 100,000 | 55,300 | 2,027 | 6.7, 5.1 | 4.8 |
| Groups, at the leaders, batches | 50,000 | 33,600 | 2,098 | 6.8, 6.0 | 5.8 |
| The same | 100,000 | 34,200 | 3,192 | 6.9, 6.1 | 6.1 |
| Groups, at followers, batches | 100,000 | 47,600 | 1,599 | 7.3, 7.3 | 7.2 |
| Groups, at followers, no batches | 20,000 | 19,960 | 117 | 6.7, 6.4 | 6.7 |

So a group adds 1 to 2.4 ms to what lone gateways add, and [those miss the rate too](payments-in-batches.md). Load at a follower did better than at the leader, which suggests that the leader's four HTTP threads are the limit.
That is a guess: the profile of these runs began before their load, and shows nothing. On one core a group's was flat, with 40% in the two leaders' HTTP threads, 29% in the six Raft threads, and 23% in syncs and segments.

Two changes were made for speed, and **neither was measured by itself:** a leader proposes once for each save, where it made an entry for each put, and a seat's holder and its lead's receiver are shared out among all threads by key.

## What is left

- A founder serves nobody while the others fill: 4.4 s for an outbox of 290 MB. Copies of its folder can stand in for the fill.
- A payer that must sweep a key waits for a dead seat from which it has never heard. A describe could list the other seats, but they do not know each other's Tessa addresses.
- Making a lead's machines decodes every stored record for its body's place. The log's table could keep that.
- A seat's `/health` keeps the alarms of its host's avoided links for a minute after it has stopped sending.
- The recorder's disks and seats share one machine. Distant seats were tried only through a proxy that delays, and with no load.
