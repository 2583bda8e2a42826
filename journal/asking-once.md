# New keys: asking once, and for nothing that is not there yet

**First paths were never asked for all at once,** as this entry says: [a mistake kept them to four](first-paths-window.md).

## The problem

With no grace, `rollover` refused 9,552 messages and `transit-rollover` 967,009 (b8d33ca1, 32 cores without AVX-512, sampled, one run each).
Replicas stayed at 12 to 16 cores from the new keys to the end, and P-256 was only a twelfth of that. The rest was messages: transport, wake-ups and the daemon's loop.

So we counted the questions by kind in the simulator (`patches/new-keys-counts.patch`, for ac6c2533 with these rules), on domains 1 and 2 of `transit.topo`: 200 members, 33 cores, one replica each and 12,000 routes.
**First paths took 19,000 lookup messages. The 19 s after them took 429,000,** and left 326 routes short. Hosts asked for the usual sets, and then for whole ones, while beaconing
had replaced only the spares. Each such question went to every core of the domain: 60,000 of them brought 2,900 segments.

## The floor

A check takes 94 µs on such a machine when it is full. For the 32,000 routes of `transit.topo`; these are estimates:

| | Checks | Core-seconds |
| --- | --- | --- |
| The TRC, its CAs and their rosters, in 1,776 processes | 120,000 | 11 |
| First segments and spares, and all up segments: 25,000 signed, and checked by three replicas | 150,000 | 15 |
| First paths, at hosts and their replicas | 300,000 | 28 |
| **Due within 9 s** | **570,000** | **54** |
| 20 paths again: the usual down sets, and origins' segments for routes to cores | 900,000 | 85 |

Payments and a calm network take 25 to 26 cores, or about 17 once routers batch as much as they may. That leaves 135 core-seconds in 9 s. So the signatures fit, and
the design stays. It fits only if all else costs no more than 1.5 times as much as they do. **It costs several times as much:** P-256 is under a seventh of the time that replicas and hosts take in the first 10 s of `transit-rollover`.

## What we changed

| Rule | Count, in that simulation | Before | After |
| --- | --- | --- | --- |
| A key that comes with a new TRC is announced once, minutes later. A CA that needs it sooner shows that by a provisional chain | Announcements in the first 30 s (on all of `transit.topo`) | 147,000 | 0 |
| A route with enough paths waits while the shared sets are *refilling*, and one question for each watches them. A short one never asks for whole sets meanwhile | Lookup messages in 22 s | 448,000 | 67,000 |
| | Checks by hosts; by replicas | 396,000; 583,000 | 280,000; 373,000 |
| A question for one origin's segments has the core replace 22 of them at once. Up segments wait for nothing | Routes under 20 paths at 22 s | 326 | 0, from 18 s on |
| | Segments signed by then | 40,000 | 60,000 |
| First paths are asked for all at once, and parked at every server until there are some. This replaces the rounds | Routes without a new path at 6 s; 9 s, with each replica run only every 75 to 300 ms | 48%; 25% | 17%; 8% |

The second and third rules went in together. The last row's first figures are for 12,000 routes and its second for 6,000.

A *patient* question is a parked one that names every gap, so no answer equals it. That needs no new field: release 0.4 answers it at once, or says busy as before.
A parked question hides a dead server for 3 s more. So a replica passes one on only to a core that has just replied, or that owes an ordinary reply.

**What it costs.** Routes keep their few down segments until the cores have refilled, which takes up to a minute. At 22 s two links could take all paths of 2,417 routes, where it was 1,772.
No single link or router could, in either case. A CA whose register is behind hears of a member's move up to three minutes later.

## At full size

**Neither workload holds yet.** One run a row, on three machines of 32 cores without AVX-512. All but the one marked * were sampled. The sender changed between the builds too.
The lab's nodes share the machine by niceness. A replica's worker has 15, and hosts have 5 to 14. The later rows change that, to see who starves whom.

| `rollover` | Workers of cores; of members | Refused; unknown | Broken: failover; busy; 20 paths | Routes' lookups |
| --- | --- | --- | --- | --- |
| b8d33ca1 | 15; 15 | 9,552; 0 | 0; 3; 374 | 65,000 |
| These rules, on a machine whose memory was cold | 15; 15 | 26,103; 0 | 220; 53; 1 | 36,000 |
| The same, with a later sender | 11; 19 | 20,945; 4 | 176; 55; 1 | 34,000 |
| The same * | 11; `SCHED_IDLE` | **0; 0** | 4; 6; 0 | 33,000 |

| `transit-rollover` | | | | |
| --- | --- | --- | --- | --- |
| b8d33ca1, with cold memory and stolen time | 15; 15 | 967,009; 9,016 | 71,910; 9,533; 9,517 | 355,000 |
| b8d33ca1 | Both `SCHED_IDLE` | 369,888; 87 | 55,076; 173; 17,751 | 369,000 |
| These rules | 19; 19 | 566,725; 3,736 | 66,642; 3,606; 1,277 | 112,000 |
| The same, with a later sender | 11; `SCHED_IDLE` | 731,187; 3,803 | 88,579; 3,556; 53 | 76,000 |

So lookups fell by a half to three quarters, and `rollover` has its 20 paths back. **No fall in refusals is shown.** With the lab's own ranks `rollover` refused more than before, and broke failover.
One run cannot say whether that is the cold machine, or the refill, which now does all its work between the 10th and the 20th second, across the cut.
A route that lacks a new path at 9 s, as 365 to 15,000 did in `rollover`, holds its messages back for up to 5 s.

`SCHED_IDLE` is **not taken.** It is the lab's sharing, and no gain of the product. And on `transit.topo` it left members' replicas 4 to 6 cores: after 10 s, 45 hosts of 516 had shown no sign of knowing the new keys.
To repeat a row, apply the patch and run `X_RANK=1,5 RANK=11,idle python3 counts/p.py TESSA rollover ""`. It prints, by the second, how many routes wait for which set.

## A faster check

aws-lc-rs 1.20 runs the nistz256 assembly, with a table for the generator and none for a public key. Three quarters of a check is the key's multiplication.
It has no call that precomputes for a key. Building one on its point arithmetic would be our own cryptography.
A table of the generator's size takes 148 KB, and a host checks only about ten signatures of each key. [Other libraries](cost-of-a-start.md) were no faster.
The registry's search was not open to us, so we looked for no newer one. Shared prefixes were [already checked once](storms-by-cause.md#what-is-done-twice-in-one-process).

## Certifying the next keys ahead

Not built, since it removes nothing here. A chain counts only under a root, and an emergency replaces the root: chains that the old one had signed ahead would fall with it.
Segments that the next keys had signed ahead would outlast it, but those keys would then be in use on the same machines as the present ones, and be stolen with them.

## Wrong guesses

- **"The storm is first paths."** They were a twenty-fourth of its lookup messages.
- **"With the announcements gone, a new root is cheap."** Members' replicas still spend 20 ms each on it: signatures, parsing, the store and page faults, in equal parts.
- **"Saving a TRC is dear because it is verified again."** Skipping that left its 2.4 core-seconds as they were.

## What stands in the way

- **Hosts wait for a processor, and senders answer that with work and refusals.** Nearly all of `rollover`'s refusals are "too much is waiting to be sent", and hardly any is for lack of a path.
  In `transit-rollover` the sender takes 6 to 7 cores after new keys, against 4 when calm. Half of that is `Peer::plan`. All of P-256 in hosts takes one.
- **The new root costs 40 to 60 core-seconds in every process at once,** where its signatures need 11. That fills the machine for 3 s before any path is asked for.
  A member's replicas each parse, check and store the same 110 chains, and send them to each other with the CA's certificate in every record.
- **The first core set comes late.** In `rollover` 7,000 to 29,000 routes wait for it 4 s after the news, and in `transit-rollover` over 20,000 after 10 s. It needs the new chains at three replicas, and beaconing between them.
- **Connections to cores end after a minute without use.** If the starved simulation is idle for 55 s first, questions end in silence by the hundred each second, and 2% of routes have no new path at 15 s.
  With 11 s of idleness, and a later build, none is silent and all have one at 6 s. We infer that a handshake then takes longer than the asker's patience, and that the next core needs one too. The lab's own lookups keep most open.
- **A start in 30 s.** `tessaline.topo` takes 1,380 core-seconds, which is 43 s of 32 cores with no pause. Of those, 500 are P-256 and 60 X25519; no other part has over 90.
  The rules above do not shorten it measurably: it took 49 to 67 s, and 55 before. `transit.topo` took 76 to 77 s, and 81 before.
