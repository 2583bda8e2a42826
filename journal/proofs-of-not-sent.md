# What `not_sent` rests on, and how long a reply holds

Model testers found a dozen false outcomes in a gateway whose seeded trials found none. The two machines were sound; the trials left out
what surrounds them. `settle/trials/edges.rs` adds a proxy that says "not taken" after a commit, sites with a ledger each, repeats that add
an instance, an operator amid the faults, and a payer that forgets under a wrong clock. Before the fixes 132 of its 200 seeds failed:

| First fault of the seed | Seeds |
| --- | --- |
| A false `not_sent` | 65 |
| The operator's `not_sent` was false | 23 |
| Booked before the key that it follows | 15 |
| Told "stored", for less time than was asked | 13 |
| Booked twice | 11 |
| A verdict was taken back | 5 |

## The rules, and their owners

- **A try ends by a `Proof`** (`sender/turn.rs`): untaken, the arbiter's record, or the operator's word. The one function that ends a try
  asserts that the first has no doubt, and that a try from a backup is voided by the last alone.
- **The first two count only within the run that first heard of the key.** Otherwise [its instances are asked](a-disk-that-went-back.md), as they now are for every withdrawal.
- **A deadline gets an outcome only from a log that is complete for it** (`Book::check_complete`), **and is recorded first** (`cover`, in
  `sender/requests.rs`). Forgetting goes by that mark.
- **A stored message ends only by its deadline, its client, its receiver, a failed lead or a damaged body.**

The marks that this needs made version 2 of a record. Those of version 1 are read with the most careful marks that fit them.

## A restored log cannot send its stored messages by itself

The plan was to offer each again wherever its arbiter would know a repeat. That keeps a key from being booked twice, but not a payment
from being made twice: a DELETE withdraws a stored message with no word from the receiver. The client hears `not_sent`, and pays another
way. A backup from before the DELETE has the message, and its arbiter has never heard of it. The restored files are the same whether or not
the DELETE happened, so no rule at the gateway can be right in both cases.

Asking the arbiter before each `not_sent` would mend that, but then nothing could be withdrawn from a receiver that is down, which is when
it matters. So the copy fetches the verdicts that exist, raises an alarm for the rest, and leaves them to the operator. A log that was
only moved could go on safely, if the move were a command that also disables the original. That was not built.
The copy now [holds them for one command](bugs/restored-log-dropped-its-stored-messages.md).

A restored log also says `not_sent`, under its new id, of a key that came after the backup. Only `Tessa-Log` tells it that a request is
about the original.
