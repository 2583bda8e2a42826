# An application's outage costs time, not outcomes

## The problem

Without a ledger, a reply that decides nothing leaves its key `unknown` until an operator settles it. The sender's line tried a failing receiver
with its next message, so a proxy whose application was down used up the outbox (PU-3). A redirect did the same (PU-4), and `/health` said `ok` (PU-5).

## Options

| Option | Against |
| --- | --- |
| Call a 502 or a proxy's 400 "not taken" | A proxy gives 502 after the application has committed, and nothing shows whose a 400 is. [That was removed](bugs/dr-3c-refusal-by-a-400.md) |
| Pause longer at the sender | Each of 420 senders pays for itself, older ones not at all, and a long pause is a slow recovery |
| A health URL as an option | The default would stay wrong |
| Hold while a probe gets the same reply, and no more | An application that answers 400 to a bad message and to a request with none is held for ever, by any member. One whose database is down answers the probe well, and is fed |
| Probe before every message after a quiet time | It would save the first outcome of a sparse flow. It adds a round trip to lone payments, and requests to healthy applications. Not built |
| **A probe holds; messages test the probe at doubling pauses; a member's own pauses cover what it misses** | Two ladders of pauses |

The probe is `OPTIONS`, which frameworks answer without running the handler, and which no cache holds. It decides no outcome, only when the next message goes.
After a recovery one more probe shows what a healthy one gets, so an application that fails every probe is held up once in a run. At first that was learnt only if the probe had changed, and a model tester had it learn a 502 for good.

**A risk that was taken:** 301 counts as "not taken", since nginx gives it for a missing slash. The same tester's application booked and then answered 301. It was POSTed 11 times, and its payer was told `not_sent`.
The manual forbids that, as for 429. To take a 301 so only if it adds a slash or `https` would narrow the risk. [That risk is no longer taken](bugs/px-1-a-proxys-error-page-was-proof.md).

## Measured

100 stored messages and 5 plain ones, over 5 s with the fault. One run each, on a busy machine. Outcomes lost:

| Before the application | Before | After |
| --- | --- | --- |
| nginx 1.22, 502 | 20 to 37 in each of the four | 1 |
| HAProxy 2.6, 503 | | 1 |
| HAProxy for TCP, which hangs up | | 2 |
| nginx refuses the gateway's certificate, 400 | | 2 |

The rules alone, with ten messages a second for an hour: 7 are lost behind a 502. Behind a 400 or no reply it is 62 in a run's first outage.
Where the probe passes and messages get 500, a member loses 17 in ten minutes, and waits up to 64 s after the end. The sender's line alone lost 720 an hour.

## Messages that are put off (RK-1, PU-10)

A deferral counted as the line's failure, and its message held the line's one place through its pause. Each line now has a second queue for them, with its own window and pause.
Beside 300 that are put off, 156 of 1,000 sound messages came in 20 s, after up to 18 s. Now all come, within 0.14 s.

- A first deferral does not halve the window of the untried, or one bad message in ten would hold it near 7. The window grows to twice what was taken, so it shrinks only if over half are put off.
- I first had every answer end the deferred queue's pause. One message that is always put off would then be offered ten times a second, with its records in both logs, for as long as others flow. Each has a turn within 5 s anyway, or 100 ms for each of many, and the first that is taken frees the rest.
- `Retry-After` is kept by the receiver, for each key, so it binds every sender. A sender still offers at its own pace, which costs the receiver's log two records each time. Telling it the time would save those.

## A request that crosses a close (PU-11)

A server's FIN that acknowledges no byte of the request was sent before any came. The gateway takes that as proof only on a connection that has been answered before, and only if its read has seen an orderly end.
A reset proves nothing: a server that has read the request and crashed gives one too, before its delayed acknowledgement. So a request that nginx had received but not read at a reload stays `unknown`.

Sixteen clients paid for 30 s through nginx on loopback, which was reloaded 120 times, on two cores. Each run had 19,000 to 23,000 payments, and none was booked twice.

| | `unknown` |
| --- | --- |
| Before | 20; 42 |
| After | 5; 12; 6. All six of the last met a broken connection, and no orderly end |
| After, with `keepalive_timeout 0` | 0 |

## Left

- The messages that are under way as an outage begins are lost, and so is each that a balancer gives to a dead server among live ones. Only a ledger mends those.
- An outage that probes miss costs each paying member its own ladder.
