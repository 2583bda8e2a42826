# A key's name, and a request's terms

Model testers found five faults of one kind at 7ac72b3e: a request said something, got an answer, and was not obeyed.

| Fault | What was lost | Where |
| --- | --- | --- |
| [US-1](bugs/us-1-one-key-for-two-names.md) | The name | The receiver never recorded it |
| [RK-6](bugs/rk-2-to-6-terms-that-were-dropped.md) | The name | A try by address wrote over it |
| RK-3 | An address | It was recorded only if the round under way lacked it |
| RK-4 | `after` | It was recorded, and the round under way never read it |
| RK-5 | `after` | It waited in memory |

Three of them were the rests of earlier fixes (LK-5, LK-8, KC-3), each of which had added a case.

## The rule for terms

`sender/terms.rs` is now the only place that takes a repeat. The name, the addresses and `after` go into the key's record before the reply, or the request is refused.
What has not left stops, and sets off again through the one function that reads `after`. That deleted the copy of `after` from one waiting try to the next, and the search for instances that a name had dropped.

Two requests cannot be obeyed, and get 500. A 4xx would be taken for "not sent".

- **Another `after` with no later deadline.** Nobody had reported it, but it was ignored in silence too. Taking it would let a request that was held up undo a later one.
- **A new key to follow, for a stored message whose offer may have arrived.** The outcome would carry the new deadline, and so claim an order that was not kept.

The first guess was to refuse whenever an offer may have arrived. LK-5's test showed why not: a try that waits behind one in doubt is a try of its own, and the outcome's deadline tells the two apart.

Recording only those given addresses that the name does not list, as RK-3's finder proposed, would lose one that the name drops a moment later. All are recorded.

## The name at the receiver

| Option | Why not |
| --- | --- |
| Put the name into the fingerprint | Ledgers would need no change. But their rows have the old fingerprints, an instance on 0.4 computes the old one, and a repeat by address has no name. Each would get `conflict` for a key that is paid |
| Ask the ledger twice, with and without the name in the fingerprint | It mends old rows. A call without a name still gets `conflict` from a row with one |
| Compare in the receiver's log alone | Another instance of a ledger has no record |
| **Compare in the log, and give the ledger `Tessa-To`** | Chosen. It costs a ledger one column |

Offers and voids end with the key's name, where 0.4 skips it. Two names conflict only if both are known, so old records, old rows and calls by address go on as before.
A ledger's verdict is only copied in the log. So a copy without a name does not answer for a name, and a conflict for one name is not repeated for another: both ask the ledger.

Records are at version 4, which ends in a `prost` message, so that a further field needs no new reader.

## What is left

- A ledger that ignores `Tessa-To` acknowledges the second name at another instance. Nothing in its reply says that it was a repeat.
- A receiver on 0.4 compares no names. A payer on 0.4 gives none in a void, so it can be told `acknowledged` if the reply to its offer is lost.
- A key that was paid by address alone is bound to no name. Any name of that member repeats it, as any address does.
