# What replicas do under the peak, and the ways that came too late

## The problem

While `peak-cut` runs, the 1,260 replicas took 3.6 to 3.8 cores, faulted in 12,000 pages a second and wrote 4.5 MB a second. The aim for the whole idle network is 1.5 cores.
**It is still missed:** replicas now take 3.2 to 3.5, and the idle network 3.2 to 3.5 where it took 4.2.

## By cause

One profile of 8829f26e at 1,400,000 messages and 200 lookups a second, which overloaded the machine. Cores, in the 10 s before the cut:

| | Cores | Of that |
| --- | --- | --- |
| The door: QUIC and UDP | 0.97 | Choosing routes again 0.05 |
| The door: links | 0.34 | |
| The door: TCP to siblings and hosts; the runtime's waiting; the rest | 0.30; 0.36; 0.6 | Returning memory 0.04 |
| The worker: lookups | 0.34 | |
| The worker: ways to far members, and siblings' copies | 0.2 | |
| P-256 whose caller the profile lost | 0.55 | It ends when the ways do, 22 s after time 0 |
| The worker: all else, and waking it | 0.55 | |
| The lab's reading of metrics | 0.12 | |

The 32 cores' speakers take a quarter, other speakers and the standbys that hosts ask over a quarter each, and the other standbys an eighth.
Outside P-256 no function has 4%. Threads are run 20,000 to 26,000 times a second, with cold caches, at about 150 µs each.

**The largest piece that can go was no calm work at all.** It was the end of the start. [Ways](capping-ways.md) came 32 at a time, 10 s apart, and not at all on a starved machine.
A start starves it, so each replica verified and saved its 240 segments under the first load, in bursts of up to 1.9 cores. They were also most of the page faults and the writes.

## The rules

1. **A member that has no ways gets them as part of its start:** each second, starved or not, for 30 s at most. Replacements still come slowly, since new keys spoil all members' at once.
2. **Cores that are asked together are asked for different ways.** A core asked eight others for the same list, and each answered with its first 32.
3. **No timer runs beside a sibling's connection.** The earlier replica looked every 2 s whether it had to call, and the runtime's wheel made that two wake-ups.

The first moves work and removes little: the same signatures are checked. It also gives a new member its protection sooner.

## At full size

`peak-cut --rate 1000000 --time` on 32 cores, with [one build and switches](patches/calm-switches.patch). **One run each,** in this order, on one machine that this rate fills.

| | Replicas' cores | Page faults a second | kB written a second | Idle network, cores | Ready, s | Replicas' core-seconds until then | Refused | Seconds that the processors waited for their host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 3.83 | 13,158 | 4,495 | 4.19 | 71.0 | 846 | 1,265,263 | 35 |
| Rules 1 and 2 | 3.21 | 3,744 | 558 | 3.51 | 64.5 | 811 | 71,504 | 53 |
| **Also 3: chosen** | 3.36 | 3,489 | 514 | 3.44 | 67.3 | 807 | 329,027 | 53 |
| Also memory returned every 60 s, not 5 | 3.47 | 2,821 | 644 | 3.15 | 64.7 | 805 | 72,775 | 24 |
| Also a door that rests for 40 ms after it asks its routers | 3.16 | 2,071 | 596 | 3.44 | 62.6 | 797 | 6,860 | 32 |
| Before, again | 3.60 | 11,631 | 4,609 | 4.19 | 62.6 | 734 | 788 | 9 |

Rules 1 and 2 save 0.1 to 0.6 cores; they were not timed apart. The start pays up to 75 core-seconds. Rule 3 saves about 1,000 wake-ups a second, and no time that shows.
**The refusals show nothing:** the old build has both the most and the fewest. Only the last two runs held every promise.
No other full-size workload was run, so what the start of `transit.topo` pays is not known.

`small/hostile-border`, on four cores of a busy machine, broke `failover_1s` in 2 runs of 4 with these rules, and in 2 of 3 with 8829f26e. Five other small workloads held, one run each.

## Not kept

| | Why |
| --- | --- |
| Returning memory less often | No gain in time that shows, and a burst's memory would stay for a minute |
| The resting door | It saves 1,000 to 3,000 wake-ups a second, and perhaps 0.2 cores, which is the spread between runs. It is deaf to hosts and news meanwhile, also on a machine of its own |
| Keeping ways unverified until one is dialled (not built) | Only what is verified enters a store |
| No spares where the draw is a part of the network (not built) | About 40% fewer ways, and a revocation would stop more often |

## What is left

The worker's turns, in the simulator with 60 members and one host each. A second:

| Cause | No lookups | 30 lookups |
| --- | --- | --- |
| Lookups' questions and answers; their timers | 0; 0 | 144; 92 |
| Siblings compare stores, and confirm comparisons of registrations | 72 | 52 |
| Neighbours' rounds of comparison | 48 | 30 |
| The sweep of connections | 32 | 30 |
| All, with the rest | 190 | 400 |

By estimate, none is worth over 0.1 cores at full size. Heartbeats, reports and questions to routers are what the 5 s of promise 4 rest on, and routers alone take more than the aim.
So 1.5 cores needs fewer processes or a slower tick, and no further trimming will reach it.

## Wrong guesses

- **"The page faults are the 5 s round of returning memory."** That is about 700 of 12,000 a second.
- **"The writes are the memo, which is rewritten whole."** They ended with the ways. We did not split them between the memo and the log.

## Tests that failed on a loaded machine

Each was run many times at once on four cores, beside 24 busy loops. Neither cause lay in the protocol. [The changes](replaced-tests.md#tests-that-timed-a-disk-or-a-cold-start) keep every limit.

| Test | Failed | Cause | Now |
| --- | --- | --- | --- |
| `test_lone_replica_holds_up_no_new_session` | 16 of 24, then 0 of 24 | All 16 failed in the same seconds, while another program wrote gigabytes. Gateways said that the outcome had not reached the disk | Its log is in memory |
| The two `a_revoked_*` in `revocations.rs` | 15 of 64 | For 40 s no `tessa recv` acknowledged, which by inference was the disk. The others were payments of 2 s that waited for a starved worker | |
| The same, with files in memory | 27 of 64, on a busier machine | Each time the test's first payment. In a cold lab that takes 0.6 s, and 0.08 later; under this load 1.4 s and more, since the workers rank below the loops | |
| The same, after one lookup | **0 of 64** | | Kept |

A first payment in a cold network still waits for workers that yield to every other program. That is [their rank's](yielding.md) price.
