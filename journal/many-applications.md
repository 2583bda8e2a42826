# One gateway for many applications

## The problem

A gateway had one token with all rights, one URL, and no list of what it held. A model user's statements job could void payments and read their answers.

## Whose key it is

| Option | Against |
| --- | --- |
| Prefix each key with its client's name | Receivers and their ledgers would see other keys than the client gave, and keys from before the option would be paid again under the prefix |
| A table of owners beside the log | A second thing to sync, restore and share in a group |
| **The key's record names its client** | Clients share one space of keys, so one can learn that a key is taken |

The check and the offer run under one lock, that of the key's sending side, so two clients cannot both begin a key. A gateway without named clients makes no further lookup.

A POST of another's key gets 500, not 403. Clients take a 4xx for "not sent", and the key may be the same program's, from before it had a name or after a rename.
For the same cause a client that has lost the right to pay still gets the outcome of a repeat.

A page of the list ends with a key, which must not be another's. So the list is filtered by owner before it is cut into pages.

## A URL for each service

Each URL has its own slots and pace. With one for all, a service that hangs would use up its member's first window.

A ledger is the hard case. A void from 0.4, or for a lost log, has no name, and a key that came by address can come again by name. Sent to an application with a ledger of its own,
the first would say `not_sent` of a booked key, and the second would book it twice. To send each void to all URLs mends only the first.
So all URLs must share one table. Since two tables is what a bank would build unasked, the gateway refuses `--ledger` with several URLs until `--one-ledger` says so. [That word is checked](bugs/ld-1-two-tables-behind-one-ledger.md).

## Listing

The sending sides keep open keys in hash tables. An ordered index would cost every payment, and a scan for each page would hold the lock 100 times for 100,000 keys.
So the first page copies the names once, and sorts them on another thread. Each key is then read as a GET reads it, so the list tells nothing that the disk lacks.
100,000 stored keys took 2.0 s in 100 pages, and the slowest page 0.19 s, in one run on two busy cores.

## Headers that travel (PU-13)

A signature was dropped, and its payment acknowledged. A call's label has 1 KiB, of which a key and a type can take half, and a signature with RSA needs more than the rest.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where a signature goes | Before the body, under an operation that 0.4 declines | After the label's known fields, which 0.4 would skip in silence. An ability in the describe's reply: it is cached, and a receiver can go back to 0.4 |
| Where a trace goes | After the label's known fields | With the signature. Tracing libraries add it unasked, so all payments to 0.4 would fail |
| Whether they count for a repeat | No | A signature with a random salt, and any trace, differs in each repeat |
| Where they are kept | In the text that held the type, after it | A field of their own in six structures and the log |
| Which | Three | `Signature` of RFC 9421 covers a method and a URL that change on the way, and a bank's own proxies add it |

An offer with a signature copies its body once more.

A model tester found two holes within minutes. A repeat without the header that prolonged a stored message took its signature away, and a signed repeat joined an unsigned try. Both get 500 now.
And signed messages for 0.4 counted as their line's failure, so they held up unsigned ones. They count as put off.

## Left

- The gateway's speed was not measured after these changes. A delivery takes one lock twice more, and one more `getsockopt`.
- Only the log knows a key's client. The receiver's audit names the member, and a line does not say which client voided or settled its key.
- Messages that are put off have no metric of their own. The examples show no token.
- Hosts behind NAT ([an earlier design](nat.md)) and receipts were not begun. The first changes the router's delivery and the host's driver.
