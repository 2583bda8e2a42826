# Freshness and the majority as standing facts

**Rule 1 was [taken back](bugs/leases-after-a-hidden-stop.md):** it weakened a promise.

## The problem

In `trunk-stampede` replicas took 8 to 12 cores, and sent [23 messages for each lookup](storms-by-cause.md). Half of those only asked whether the replica was up to date: a round with its siblings,
and a question to a core for reports. All members also did their regular work in the same tenth of the 855 ms tick.

## The rules

1. **Leases.** A replica with a lease from every sibling holds all that is saved, so a lookup needs no round. They travel in heartbeats.
2. **Reports by the clock.** While it has lookups, a server asks once a tick, of two cores in turn. Only a lookup that may end in "no path" wants newer ones.
3. **Two delegates in each domain, the same for all.** Only they ask all its cores. Before, each core chose its own, so every core was somebody's, and asked all.
4. **A set that lacks nothing is judged again only when a link state, or who has a fresh report, changes.** It was every 100 ms.
5. **Each domain has its own moment in the tick,** and is asked just after it.

Nothing that is served rests on an older report than before: the 3.3 s still bind each link. The wire gains only what 0.4 skips, and beside a sibling on 0.4 a replica makes its rounds as before.

## What each gains

`cargo run --release -p tessa-lab --example calm crates/lab/workloads/trunks.topo 0 200 1000`, one seed; a3610eef, and this design. Each row is one rule's, since they touch different messages.

| A second, at 0; 200; 1,000 lookups | Before | After | Rule |
| --- | --- | --- | --- |
| The store's messages | 947; 2,374; 5,434 | 942; 1,033; 911 | 1 |
| Questions for reports, and answers | 0; 4,311; 6,023 | 0; 2,578; 2,659 | 2 and 3 |
| Of those, among cores | About 3,750, by [an earlier count](storms-by-cause.md) | 1,650 | 3 |
| All messages | 6,512; 14,371; 22,395 | 6,473; 11,201; 13,737 | |
| Turns | 7,264; 16,047; 23,465 | 7,186; 14,001; 16,821 | |
| Of those, the worker's | 2,286; 7,095; 13,588 | 2,257; 5,528; 8,099 | |
| Idle turns in the fullest two adjacent tenths | 92% | 35% | 5 |

From 200 to 1,000 lookups, each adds 3.2 messages, where it added 10.0. Rule 4 was not timed; its test counts the sets that are judged.

## At full size

`trunk-stampede` on 32 cores without AVX-512, **one run each.** The first three shared a machine, and the last three another. Those marked * ran under `perf`.

| | Ready, s | Refused | `failover_1s` broken | Probes | Replicas' cores | Seconds that the processors waited for their host |
| --- | --- | --- | --- | --- | --- | --- |
| 6f39ee16 | 119 | 1,627 | 2,694 | 1.5 million | 12.4 | 11 |
| With this, and the first, dear form of [the routes' rule](routes-left-short.md) | 73 | 6,051 | 4,010 | 1.3 million | 10.2 | 65 |
| The same* | 75 | 568 | 2,000 | 1.2 million | | 24 |
| 0bef3035*, with both as they are now and a thriftier sender | 103 | 626 | 2,400 | 632,000 | | 166 |
| Also no renewals of senders' leases* | 75 | 0 | 343 | 457,000 | | 3 |
| Also the workers four steps nicer* | 73 | 5 | 542 | 501,000 | | 5 |

**It still breaks the second.** The runs with most refusals also had the noisiest host, so the fifth row does not show what renewals cost. No tenth of the tick now has over 12% of the work of replicas and hosts.
What the phases gain at the peak was not measured. Before the cut replicas take 7.4 to 8.4 cores, where [the first count](storms-by-cause.md) had 8.4 and 10.6: far less gain than the messages promise.
The lab is also ready 45 s sooner, so its calm seconds lie in the network's first minutes.

## Options

| | Verdict |
| --- | --- |
| A heartbeat says how many changes its sender has, and stands for a round | Not built. A replica that is cut off would miss a saved segment for 2.5 s |
| The grantor of a lease withholds its own confirmation, and recalls the lease | Not built. One grantor would do, but every first write costs a recall |
| The replica that puts waits for all holders | Chosen. It sends each a `Confirm` anyway. With a sibling dead or on 0.4 there is no gain |
| Cores push reports | Not built. It halves the messages again, but not the wake-ups, and 0.4 must still be asked |
| A phase for each member | Not built. A report would wait up to a tick at its core, which leaves a far server under one tick of the 3.3 s |

**The price.** A holder that falls silent delays "saved" once, for up to 2.45 s. A stop that both of a machine's clocks hide can leave it serving without the newest segment for as long.
A server now learns of a link state by its turn or its next tick, and no longer at its next lookup.

## Wrong guesses

- **"Only whole sets need the newest reports."** Every lookup asks for the up set, which is whole. So the first version saved a third where it should have saved over half.
- **"Delegates can take turns by the clock."** A cold core then left a handshake half done, and dialled the other. They take turns by answers.
- **"A test that fails on another phase is wrong."** A revocation took over 5 s to cross a large network whose cores had just died, on three phases of five: a member misses its core only by its next report.
  We first blamed the decider's patience, a coarse timer and the wait on spare ways, and then moved the test. A second reader refused that. The patience now counts from the tick before, and it holds on ten phases of ten.

## What stands in the way

- **An idle replica still makes 5.7 turns a second,** not one a tick. Routers' answers, siblings' heartbeats and QUIC's acknowledgement each wake it. Over half of the idle messages are the rounds of comparisons with 25 neighbours,
  and the first minute's ways. Nothing here removes those, so the idle network costs what it did.
- **The machine is full before the fault:** 26 cores for 60,000 messages a second, of which routers take 10 and hosts 8. For 3 s the stampede adds 7 to 8 cores in replicas and in hosts' directories and checks, and routers fall to between 3 and 7.
- In the lab a light host runs at niceness 14, a replica's door at 5 and its worker at 15. So control hardly yields to such a host. A nicer worker changed nothing; the door is as large.
- A domain's 70 members still wake together.
