# Every request names its log

## The problem

A key is known to one log. In 0.4 a request with no `Tessa-Log` was taken to mean whichever log it reached, and the manual's first `curl` had none.

- Behind a load balancer, a repeat at the member's second gateway was a new payment there. With two instances and no ledger, 8 to 12 of 20 keys were booked twice, in 5 of 5 runs, with no fault at all ([DS-1](bugs/ds-1-repeat-at-a-second-gateway.md)).
- A log that had been lost with every note of it said `not_sent` of a paid key ([LG-2](bugs/lg-2-successor-began-an-empty-log.md)).

Three earlier fixes had the gateway guess when an earlier log might have had the key. No guess can work: to the second gateway, the repeat is byte for byte a first payment. Only the client knows where the payment began.

## The options

| Way | Why, or why not |
| --- | --- |
| Choose the instance by the key's hash | Narrows the double booking to times when an instance is out, and leaves the false `not_sent` |
| Require the header unless the operator says that this is the only gateway | The operator cannot promise that the log will never be lost, and the shortest set-up would be the unsafe one |
| Say `unknown` to every request with no header | The repeat is still sent, and booked twice |
| **Require it in every POST, DELETE and PUT** | Chosen. It costs a client one GET at its start, and one more column beside its key |

The refusal is 428, also for a key that the log has. Other refusals of a known key give its outcome, since clients take a 4xx for "not sent". Here that would let a client which never names a log seem to work on its repeats, so the reason says instead that it tells nothing of earlier requests.

## What a GET may leave out

The first plan was to leave GET alone, since a log now has a record only of keys for which a client has named it. Two cases speak against that. A restored log has the original's records, and may call a try the latest when the original went on to pay a later one.
And 0.4 wrote voids for unnamed repeats at a new log, which it showed as `unknown`; they would now have read `not_sent`.

Both need a log that has replaced another. So a GET with no id means the first log, and one with a predecessor refuses it. Requiring the id in every GET would be one rule fewer, but would stop every reader of `/v1/outcomes` for no gain.

## What it deleted

`Book::for_any_log` and `is_void_only_here`, which showed one record in two ways; the operator's ruling on a key that was final already; and the check of the header in each handler.

## What is left

A client that fetches a new id for a repeat defeats the rule, and no gateway can tell. The refusal, the manual and both examples say not to.
