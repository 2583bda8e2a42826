# Names and instances

A bank had to keep its own address book, and a dead first instance added 1 s to every payment, since each payment found the silence out by itself.

## Instances

What payments learn of an instance is now shared (`settle/sender/roll.rs`). It only orders the instances, so a wrong guess costs time and never an outcome.

| Question | Chosen | Not chosen, by argument alone |
| --- | --- | --- |
| When is one out? | After 1 s in which it owed an answer and said nothing. One probe after 0.25 s tells a slow application from a crash | A failed call: each has its own second, so the last payment would leave after 2 s |
| Who gets the next key? | A golden-ratio sequence over the weights, which is within 2 of each share in any 100 turns. One with over twice another's open calls is skipped | Fewest open calls: lone payments always tie, and under load the shares follow speed and not weight. A hash of the key: 200 payments stray by 3 points as a rule |
| Addresses given as `to` | Keep their order, as in 0.3 | Sharing: it would send payments to what was meant as a standby |

Each waiting payment used to send describes of its own. Those are deleted.

`tests/system/names/test_instances_share_the_load_and_outlast_a_kill.py`: four gateways with one ledger, one killed and started again. Release build, on a shared machine with a load of 130 to 240 on 32 cores.

| Payments a second | Shares before, and after its return | Worst delay | Worst from 2 s after the kill |
| --- | --- | --- | --- |
| 200 | 24.8 to 25.2% | 1.06 s | 44 ms; 158 before the kill |
| 2,000, three runs | 24.2 to 25.4% | 1.45, 1.36 and 1.24 s | 664, 639 and 721 ms; 897, 374 and 1,027 before |

## Where names live

The first plan was two more kinds of trust material. Reading the code ruled that out, so it was never built:

- Neighbours compare digests every round. One on 0.3 can never hold the new pieces, so it would be offered all, and ask for them, for ever.
- A sibling on 0.3 would reject them in the store, and 0.3 reads a decision with unknown fields as a badly signed ban.
- Each change of the trust store has every host judge its paths again, and any member could cause one at will.
- 25,000 hosts would verify 840 more signatures at each start, whether or not they use names.

So names have a table and an exchange of their own, on the same connections. Those lose nothing, so nothing is compared later, and an idle network sends no byte for names.

| Question | Chosen | Why |
| --- | --- | --- |
| One entry a service, or a member? | A member | 840 signatures, and not 21,000 for 50 services each. The price is that a change rewrites the list, so it must start from a majority of the replicas. That also makes restored folders harmless, with no new kind of chained act |
| Expiry? | None | A name that expires lapses when its replicas are down. Entries end with their keys, replicas sign again, and an alarm covers the rest |
| Hosts fetch on need, or all? | All, if they use names | No payment waits for a lookup, no table of wishes needs a bound, and an outage of the replicas changes nothing |
| A name that leads nowhere | A recorded `not_sent` | Clients take a 4xx for "not sent", and a repeat that was held up could still be paid once the name resolves |
| A BIC moves during a try | The try ends with the old owner | A restored log could otherwise not know whom to ask |

## Sizes

Six members with 18 replicas as real processes. `many_names` adds the chains and names of 420 members, each service with four instances. Medians of 3 to 5, and of 100 POSTs,
on the same loaded machine, before the fix below. The spread over 420 running members was not measured.

| | 2 names | 21,000 | 107,520, the limit |
| --- | --- | --- | --- |
| POST by address; by name | 40.1; 38.5 ms | 39.3; 38.8 ms | 43.6; 46.0 ms |
| `name publish` | 64 ms | 321 ms | 895 ms |
| From then until a gateway in the other domain has it, at worst | 192 ms | 17 ms | 172 ms |
| A gateway's start, until it resolves | 51 ms | 179 ms | 443 ms |
| `tessa send` by address; by name | 78; 74 ms | 120; 263 ms | 140; 557 ms |
| All names from one member to 18 replicas, once | | 1.3 s | 2.8 s |
| A replica's heap; its file | 2.3 MiB; 1 KB | 13 MiB; 1.8 MB | 47 MiB; 8.7 MB |
| An idle replica's CPU, once | 1.0 ms/s | 1.5 ms/s | 1.2 ms/s |

The largest gap is that a command fetches and parses every list to use one. Parsing a list only when it is looked into would cut most of that, and of the memory.

## Wrong guesses

- "Ask the next after 1 s" let a neighbour hide a withdrawal for ever: it answered with nothing, offered the entry again, and was first in line again. After 1 s, all who offer it are asked.
- Hosts first refused a replaced root's entry, since it counts for nothing. But then another domain's claim to that BIC stood alone.

## What an independent test found

- **A payer that came back paid the BIC's old owner** (`tests/system/names/test_former_owner_is_not_paid_by_a_payer_that_was_away.py`). After a site's outage, replicas counted as caught up once they had *begun* to follow others, and the outbox sent within that 0.4 s.
  A paused gateway used its old book in the same way. "Stale lists are safe, since keys bind to arbiters" is true of instances, and false of owners. Now a starting replica answers hosts and siblings
  only once one replica has told it all, and a host's book lapses unless its thread keeps finding itself in touch. The price: a host that reaches no replica of any member cannot pay by name.
- **Of two commands at once, a confirmed one was lost** in 2 of 52 (`tests/system/names/test_publications_at_once_all_hold.py`), since each rewrites the member's whole list. A compare-and-set at each replica looked enough, but is not:
  the loser's entry can reach a minority, and spreads from there with its later date. So a command first takes a turn at a majority. The turn is in memory only, so a replica that restarts during one could give a second.
- **The same after the whole member was cut off** (`tests/system/names/test_former_owner_is_not_paid_as_links_return.py`), for 0.9 s: its replicas had run throughout, so they vouched. [Names across partitions](names-across-partitions.md) has the rule for that.
