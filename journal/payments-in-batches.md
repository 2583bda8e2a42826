# Many payments in one request

**Problem.** A pair of gateways carried 34,000 payments a second, and the target was 100,000 with a p99 under 50 ms. [The profile was flat](gateway-speed.md): the work was per HTTP request at both ends,
and after that the receiver's one thread took 20 µs a payment. So both ends got batches, and the receiver was split by key.

**All three targets are missed:** 100,000 in batches, 50,000 without on four cores, and 2.5 ms added to a lone payment.

## Figures

One sitting on 32 quiet virtual cores (AMD EPYC, no AVX-512), a build with no LTO, 2 s of ramp and 4 s of load, payments of 2,425 bytes. [A patch](patches/batches-beside-jetstream.patch) has the scripts and switches.
A batch has 50. It counts only if all of it is acknowledged, so under overload that rate says little, and the last column says more. Nothing arrived twice or changed.

| Cores at each end | Offered | Acknowledged a second | p99, ms | Booked, of all offered |
| --- | --- | --- | --- | --- |
| 4, no batches | 50,000 | 25,800; 27,600; 27,800 | 3,200 to 3,700 | All |
| 10, no batches | 50,000 | 49,100; 49,700; 41,400 | 61; 36; 818 | All |
| The same with one side | 50,000 | 14,100 | 10,200 | All |
| 10, no batches | 80,000 | 37,900 | 4,400 | All |
| 4, batches | 70,000 | 32,900 | 2,900 | 80% |
| 6, batches | 100,000 | 35,900 | 2,500 | 65% |
| 10, batches | 100,000 | 47,000; 49,300; 40,800 | 2,100 to 2,200 | 77%; 78%; 74% |
| The same with four threads | 100,000 | 27,900 | 3,000 | 55% |
| The same with one side | 100,000 | 3,900 | 4,900 | 45% |
| The same as kept, for 24 s | 100,000 | 21,100 | 2,400 | 45% |
| 10, batches | 130,000 | 28,300 | 2,400 | 53% |
| The same, with 1.5 ms between syncs | 130,000 | 29,100 | 2,100 | 57% |
| 10, batches | 160,000 | 17,200; 19,800; 15,900 | 2,300 to 2,400 | 43% to 44% |
| Groups, 12 for three seats, batches at the leader | 50,000 | 34,800 | 2,400 | 87% |
| The same | 100,000 | 28,000; 27,500; 26,500 | 2,700 to 2,800 | 45% to 46% |
| The same at a follower | 70,000 | 40,800 | 1,800 | 85% |
| JetStream 2.15.3 on all cores: 3 replicas that sync, 8 streams | 4,096 under way | 38,100; 37,100; 41,500 | 263; 296; 224 | |
| The same | 50,000 | 36,600; 33,100; 39,700 | 1,600 to 2,500 | |

JetStream only stores each message, and nobody consumed them. A payment is also delivered and decided, but its body is not stored.
A lone payment gained 4.7, 4.5 and 4.4 ms, 4.3 with one side, and 5.6 through two groups. 0.4 was not run, so whether the machine or this build is the slower is not known: on another machine 0.4 carried 34,000 and added 3.3 to 3.9 ms.

## What stands in the way

- **The sender.** With batches at 100,000 offered it used 6.5 cores, its busiest HTTP thread was 68% busy, and its host's 59%. So no thread was full, and yet it fell behind. In its profile at 130,000, waking and sleeping take 11% and
  contended locks 2% more. That points to threads that sleep on shared locks, such as the log's table and the room for bodies. **Which lock was not traced.**
- **Overload makes it dearer.** The more is offered, the less is booked. A batch is read, parsed and decoded before any of it can be refused, and what was taken waits for over a second, far outside any cache. Copies, allocation and base64 are 15%.
- The rates were chosen too high, on the guess that 55 µs a payment on one core would hold on eight. So no run shows the highest rate at which batches keep a p99 of 50 ms. 45,000 to 50,000 a second were booked over the long run.

Next would be a ladder of rates from 40,000 up, a trace of the threads' sleeps, and a refusal of a batch before it is parsed. [A later entry](an-excess-of-batches.md) has those.

## The format

| Option | Why not |
| --- | --- |
| `multipart/mixed`, or `application/http` | No copy and no escaping, which JSON costs about 3 µs at each end. But each bank would write a parser, and OpenAPI describes neither |
| JSON with a field for each parameter | A second spelling of every parameter and header, to keep in step with the first |
| Defaults for the whole batch, such as one `Tessa-Log` | A client would put a repeat into a batch of new payments, and so under a newer id |
| Responses to the gateway by position | An application that books in parallel and appends as it goes would give true statuses to the wrong keys. Each request has a random id, and one strange id spoils the reply |
| **A list of whole requests, as OData's JSON batch** | Chosen. Each goes through the router of a lone POST, and each response through the function that judges a lone reply |

The status of a whole batch decides nothing, since a proxy can give it. A client's batch has 500 requests at most: with 1,000 escaped answers the reply would not have fitted a message between seats.

## When a batch leaves

At first a batch was whatever one sync released. That gives an application which commits slowly no larger batches, and the split would have cut each into eight.
Now a message waits while the last batch is unanswered, for 10 ms at most. A batch has 60 KiB, about 15 payments, so that it arrives whole at an application that is stalled. Larger ones were not measured.

A batch is written only until its first message's limit. So a message with under 1 s left shares a batch only with its own member's, or one member could cut others' batches short.

## The split

Each key has a side, and each thread has one. The slots stay one set, or an application would get eight first windows. A side makes all its changes to them under one lock, once for each turn of its thread.

The split broke the trials of slow applications. Their pace takes the order of slots for the order in which the application got the requests, and sides ask in another. Real threads had always raced so, but no trial had.

| 25 trials on 12 fresh seeds each | Failed |
| --- | --- |
| One side | 5 |
| Three sides | 13 |
| **Three, and a request that is made late goes to the back of the queue** | 3 |

Counting all requests of one sync as rivals was tried first. It mended one of the two trials that had failed, and broke another.
