# The failover stampede

## The problem

A cut core link hits 8,000 endpoints with 8 peers each. If each flow looks its paths up again,
that is 64,000 lookups in one moment, and failover waits for them.

## The naive design, measured

SCION's lookup returns every segment of each of three sets, from a database, with no busy reply.

| | Naive | Ours |
| --- | --- | --- |
| Answers per CPU second at a core, one gRPC client, the same 1,920 segments | 167-179; 310-340 with `GOMAXPROCS=1` | 23,300-31,100 |
| CPU for 64,000 lookups of three requests each, at the better rate | 565 s | 8 s at the worse rate |
| Signatures that a host checks for one more destination | 217 | 33 |
| A host's CPU for one more destination | 16.0 ms | 2.75 ms |
| Segments sent again when a set has not changed | all | none |

The first row is scionproto/scion's control service beside our three replicas together, alternated
three times for each setting (`lookup_load grpc`); the second is arithmetic on it. The next two are
our own host asking for all segments or for the usual few (`lookup_load breadth`, 955 pairs). All
ran on 142 networks of the full topology: its 32 cores and most of two domains. Compilers shared
the machine.

## What we built

1. **Failover needs no lookup.** A host keeps 32 diverse paths, and looks up at once only a route
   with none left. The baseline's cut hit 10,098 endpoints and caused no lookup.
2. **Three sets, each with a digest**, so a lookup that is made anyway costs a few bytes.
3. **Serve from the cache, filter at the answer.** Expiry, trust and link states are judged each
   time, so a cache can be an hour old and a stampede stops at the first replica.
4. **A queue per client, served in turn**, and "busy" past its share.

## What went wrong first

The first stampede was not the one we had planned for. It was the cold start, when 512 hosts want
about 100,000 sets at once. Times are for the full network on one machine, single runs:

| Hosts ask | From the hosts' start until all flows have paths | Replies, all replicas |
| --- | --- | --- |
| 64 at a time, retry as told (until 047b307) | Not in five minutes on a starved machine; 8% after 26 s on a free one | 40,058 answered, 1,080,167 "busy, stale", about 35 s in |
| A sliding window, halved when slow (047b307) | 62 s | 597,000 answered, 25,600 stale |
| Rounds of 8 to 48, with rests | 51 s | 466,000 answered, 27,500 stale |
| The same, keeping to a warm replica (581786d) | 35 s | 384,000 answered, 15,600 stale |
| Signers judged only when trust changes (836e823), in the baseline | 26 s | |

Routers and the transport got cheaper between these runs too, so the last rows overstate lookup's
share of the gain.

We had assumed that "busy" makes overload safe. It only bounds memory. With a thousand runnable
processes a core's replica got a tenth of a CPU, its link-state reports aged, every server behind
it turned stale, and stale servers answer nothing, so the load never drained. Four of our own
mechanisms fed that loop:

- **Leaving a stale replica at once.** All three were stale for one reason, and the other two had
  cold caches. Now a host leaves only for a replica that answers a probe.
- **A random retry time for each question.** One message of 120 questions came back as 120
  messages, and a wake-up costs more than an answer. Now one client's questions share a time.
- **Checking cached sets in the background**, which passed a stampede on to the cores. It now has a
  budget of 4 a second.
- **"All my paths fail, find more."** Under overload every route says so, and a wide lookup checks
  hundreds of signatures at two levels. One cut in a collapsing run caused 7,468 lookups; a budget
  of one a second per host still left 3,818. Now a route with 20 paths may ask once in 20 s per
  host, and first gets more paths from the segments that it holds.

A sliding window, as in TCP, cured the collapse but was slow: it settles at two or three lookups per
host, each of which wakes every process on its way. Rounds do the same work in fewer wake-ups.

## Past capacity

Eight greedy clients that hold nothing and never back off, and one that asks 100 times a second
(`lookup_load overload`). With one reply per refused question, a replica answered 244,000 a second
when offered 1,000,000 and 208,000 when offered 2,000,000, which points to under 80% at ten times
its capacity. So one "busy" now covers the rest of a message.

| Offered /s | Answered /s, three runs | The modest client |
| --- | --- | --- |
| 300,000 | 296,000, 270,000, 287,000 | Never busy; p99 4.0 ms at worst |
| 400,000 | 346,000, 325,000, 308,000 | Never busy; 5.5 ms |
| 3,000,000 | 252,000, 189,000, 245,000 | Never busy; 4.5 ms |

That is 73%, 58% and 79% of each run's best, against a goal of 80%. We took decoding for the cause.
A profile found three:

- **Decoding** took 22% of the replica at 4,000,000 a second. Reading questions in place takes 5 to
  7% (7ec4c17).
- **The replica slept with work in hand.** After each slice of 256 answers it set a timer for "now",
  which the runtime rounds up to the next millisecond. We noticed when a quarter of the slice gave
  exactly a quarter of the rate (44f020b). The same nap followed every 48 signature checks.
- **The benchmark's own clients** took turns with the replica on its core, and the machine's speed
  varied by a quarter from one step to the next. With both fixes, single steps still gave 76%, 85% and
  110%, and alternating steps 71%, 88% and 93%. The benchmark now also gives the replica a core.

| Share kept at ten times the best rate; one domain of 70, eight alternations a run | Three runs |
| --- | --- |
| Before (07ee752) | 81%, 80%, and 100% of a best rate that was a quarter lower |
| After (a4248ac) | 91%, 92%, 90% |

So much of the miss was in the measuring. Every question has its reply within 80 ms, the replica stays
within 20 MiB, and the modest client is never told busy.

Refusing still comes before answering, so at about a hundred times its capacity a replica would do
nothing else. Not reading a greedy client's socket would avoid that, but leave its questions without
a reply; we did not build it.

## The workload

Full size at 60,000 messages a second, with the cut and the stampede of `stampede.yaml`, one run of
2acf974: five links cut and 10,430 endpoints hit, which caused 13 lookups. The 8,000 endpoints had
all their answers after 284 ms. The worst message took 387 ms; the baseline's, with three links cut
at 50,000 a second and no stampede, took 232 ms, so this does not show that a stampede is free.

Like for like, at a quarter of the size (c0271ae): 105 members on 12 cores of an idle machine, 25,000
messages a second, a cut that hits 3,000 endpoints, and the same seed with and without a stampede of
2,000. Alternated, the worst message took 148, 168 and 160 ms with it, and 160, 163 and 158 ms without.
So failover is no slower while there is CPU to spare; the lab used 8.5 cores. On 6 or 7 cores of a
busy machine, runs took 0.5 to 0.9 s with it and 1.2 to 8.6 s without, which shows only the noise.

## When a domain replaces all its keys

Then 32,760 routes really need new segments within seconds. Asking for smaller sets in a lane with
short rests was not enough: at full size the flows had not recovered after 21 s.
[rekeying.md](rekeying.md) says what was.
