# A restart of every replica, with less to do

## The problem

When all 1,260 replicas came back together, the last lookups were answered 9.7 s later, and `bad-day` broke `busy_when_overloaded` 1,922 times (WL-3).
[Ranks](yielding.md) had not cured that. So we sampled all cores with call stacks, and traced every message of a lab of 100 members on 6 cores, which breaks in the same way.

Full-size figures are of **one run each,** on 32 cores without AVX-512, and no two shared a machine. They are core-seconds unless they say otherwise.

## What was done for nothing

| In the first 10 s | Cost | The rule now | Left |
| --- | --- | --- | --- |
| Each replica checked 158 signatures on TRCs, CAs, rosters and decisions that it had checked before | 17 | A process remembers those, and a replica keeps them in `trust.memo` | 0.4 |
| The log was copied three times as it was read | 5.1 | One copy | 1.7 |
| Reading certificates, and encoding each chain to learn its size | 8 | Short values skip the general decoder, and sizes are added up | 4.3, partly by the optimiser |
| TLS derived its keys by SHA-384, for which processors have no instructions | 2.6 | `TLS_AES_128_GCM_SHA256`, which 0.4 offers too | None seen |
| Every link was dialled at once, and each brought offers, lists of ids and clock readings | See below | On a starved machine, links that would only refresh good segments wait for 6 s | |

The rest was counted in the small lab, in the first 5 s.

| | Before | After | The rule now |
| --- | --- | --- | --- |
| Neighbours dialled | 1,204 | 278 | As above |
| Messages between siblings about clocks | 6,300 | 2,500 | They are told of a further neighbour's clock only while it could change their verdict |
| Each sibling's whole list of records was asked for | Twice | Once | The first news of an incarnation voids no request for all records |
| Rounds with a majority, until leases were granted | For 1.7 s | Not counted | The first request and the first grant go at once |
| Wake-ups that made a turn for links | All | Those with news or a deadline | Nearly half are for an acknowledgement or the worker |

[Dialling slowly](yielding.md#not-kept) had been turned down, since trust news is offered on the connections that a member dials. This wait ends with any new TRC or decision, and only follows a restart.

## At full size

| `bad-day` | Lookups' 99%, with the 5 s of outage | `busy_when_overloaded` broken | `failover_1s` | Refused | Workers' loading | Replicas in the calm, cores |
| --- | --- | --- | --- | --- | --- | --- |
| b8d33ca1, without link-time optimisation | 14.7 s | 1,922 | 8 | 2,000 | 61 | 5.8 |
| With the above | 10.2 s | 0 | 141 | 133 | 27 | 4.5 |

**It still breaks the second.** We saw three of the 141. One flow returned to the lossy link. Two were under the one-way cut, during which 110 replicas return with empty disks; a host was then 0.5 s late, and refused messages.
That run's processors also waited 60 s for their host.

b8d33ca1 also ran two other workloads at 500,000 a second. `carrier-outage` refused 2,100 and broke the second 9,018 times; `transit-peak` refused 2,900 and broke it 799 times.
`trunk-stampede` refused 65 and broke it 194 times; with the above and fewer renewals of leases, none and 154. `flood` and `global-peak` were not run.

## Why the memo did not spare the lookups' checks

That run still spent 24 core-seconds on segments' signatures, which [an earlier entry](yielding.md) could not explain. In a starved small lab, **84% of those checks were at a replica that the host had not used before.**
The host did return to its own, heard it say that it had no majority yet, and left it for good for a sibling that had found one a moment sooner.
It now keeps its former replica in mind until another has answered, and returns once that has a majority. **That change came after the runs above, and its gain is not measured.**

## Wrong guesses

- **"Payments yield to control, so the batching wait should be capped."** In a storm the wait goes to 48 ms, routers fall from 12 cores to 3, and replicas take 20. A hop then takes 25 ms.
  With [a cap, and members' replicas four steps nicer](patches/wait-cap.patch), everything was worse. The host also stole 2 cores from these runs, so they overstate it. But hosts' lateness shows the cause:
  routers keep their cores, and hosts, which rank with the workers, lose theirs.

  | | `failover_1s` broken | Refused | Lookups told busy | The slowest 1%: host late, ms |
  | --- | --- | --- | --- | --- |
  | `trunk-stampede`, 48 ms | 154 | 0 | 47 | 46 |
  | 20 ms | 4,811 | 6,400 | 77,509 | 313 |
  | 14 ms | 5,273 | 14,000 | 114,454 | 217 |
  | `bad-day`, 14 ms | 570 | 6,100 | 16,620 | 122 |

- **"A test that fails after a change of timing is wrong."** It showed that a member's list of links came only from the replica that its neighbour had called, and a standby has none. It is now also taken from the one that calls.

## What stands in the way

- **A start still costs 30 ms a replica,** and the connections that lookups need as much again. The machine is full for 6 s, and payments take up to 1.5 s meanwhile.
  Of the 27 core-seconds of loading, 12 parse the log's records, 5 read the folder (its own TRC three times), and 4 are page faults.
- **`trunk-stampede`:** 2 s after a cut its link state arrives, and replicas and hosts check 230,000 new signatures in 4 s. The machine had 4 cores to spare.
  The slowest messages of the first cut then took 1,058 ms: 73 at a late host, **546 unsent,** and 434 on their way. The slowest of all waited 1.1 s before they first left, which is one round trip of a liveness probe over 13 hops.
- **A calm replica pays for waking up,** about 175 µs each time, in a flat profile. A member wakes about ten times a tick. Over a third of its packets are bare QUIC acknowledgements.
  Holding those until the next question would make a lost answer wait a second or two, so it was not built. Ways to far members take 1.3 cores more in the network's first minutes.
