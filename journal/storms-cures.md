# What to remove from the storms, in order

[The counts](storms-by-cause.md) say what the work is. **None of these cures is built, and every gain is an estimate** from those counts, for 32 cores without AVX-512.
The order is by broken promises first, and then by cores. A test counts work, and should fail today; the workload beside it shows the gain. Files are named as in 7ac72b3e.
Since then, [3 and 4](asking-once.md), [7 and the phases of 9](standing-facts.md) and [11](routes-left-short.md) have been built, and [5 has proved a wrong guess](a-new-roots-messages.md).

| | The rule | Where | Gain | Test |
| --- | --- | --- | --- | --- |
| 1 | **A delay that all of a host's peers share starts no search and no trial.** It is evidence about the machine, and none about a path | `sender/search.rs`, `note_resends` and `climb`; `sender/trial.rs`, `pick_trials` | 55,000 to 80,000 probes a second in `transit-rollover` and `carrier-outage`, and the plans that their answers cause. Quiet runs refuse next to nothing, so this is most of the refusals | In the endpoint's simulator, delay every path by 500 ms for 2 s: probes stay under twice the calm count, and a real cut meanwhile is still left in 1 s. Then the rollover that keeps its keys refuses none |
| 2 | **A route's candidates are judged once for each change of evidence,** and not once for each peer and answer. A peer plans again only if the news concerns a path that it uses or wants | `sender/choice.rs`, `judge`; `sender/steering.rs`, `path` and `take_news` | Up to 3 cores in `transit-rollover`, 1.7 in `carrier-outage`, if 1 leaves them. A peer's own suspects must stay apart | 100 peers on one route, one link's news: its parts are judged once. The simulator's choices are the same, seed for seed |
| 3 | **After new keys a route gets one path, and nothing more until the old ones have ended.** No spare, no top-up and no far ways before that | `directory/answer.rs`, `next_step` and `FEW_PATHS`; `Breadth::Few` in `path/src/set` | 485,000 checks in the first 10 s become about 200,000: 27 core-seconds, and as much again in combining and judging. The rest comes later, and is no less | `transit-rollover --rate 2000`: all flows have a new path in 9 s, and under 250,000 segments' checks by then |
| 4 | **A question that was admitted is not asked again.** "Busy" within the deadline stays, but the server keeps the question, and sends the answer when it has it | `lookup/deadlines.rs`; `directory/route.rs`, `on_failure` | 57% of routes' lookups after new keys, and 45% at a start. It could replace `first_try`, `turned_away` and `failed_since` | In the simulator, a source that takes 3 s: one question for each set crosses each connection |
| 5 | **A new root crosses to each member once, whole,** from one neighbour that offered it | `trust/flood.rs` | Up to 56 of 66 core-seconds, in the 2 s that tip the senders. Count its 165,000 messages by kind first | The simulator's rollover on `transit.topo`: under 10 messages for each process, and the root still replaced in 10 s with that neighbour dead |
| 6 | **A lease is renewed only for a peer that is likely to send within it.** A trial needs a path that is faster once the host's common delay is taken out | `sender/lease.rs`, `Upkeep::is_due`; `sender/trial.rs`, `is_better` | Up to 127,000 of 141,000 probes in 5 calm seconds of `trunk-stampede`: a quarter of its packets, perhaps 3 cores. **A trade-off:** more messages knock, so build both | Calm `trunk-stampede`: under one probe for ten messages, with [the tail](the-tail.md) no longer |
| 7 | **Freshness and the majority are standing facts, which no lookup asks for.** Cores send what has changed, and the oldest age, on one tick; a server's siblings tell it of writes | `links/gather.rs`, `links/exchange.rs`; `Lookup::sync`; `View::renew`, whose verdicts then last until the first report lapses | Half of the replicas' messages in `trunk-stampede`, or 3 to 4 cores; 0.5 to 1 on idle `transit`. The largest redesign here: a saved segment must still be in the next answer | Messages a second grow by under 6 for each lookup. `revoked_excluded_5s` and `saved_segments_stay` hold on fresh seeds |
| 8 | **What a replica has verified and sealed, it does not verify after a restart:** TRCs, rosters and decisions, as chains today | `store/src/record.rs`, `Checks::restore`; `Credentials::load` | 184,000 checks, 18 of the first 121 core-seconds. That alone will not bring paths within 5 s: restoring the store and page faults are 27 more | A restart with its disk kept checks no signature before its first answer; a damaged seal checks all |
| 9 | **An idle replica wakes once a tick, at its member's own phase.** Heartbeat, report and digests share that turn | `links/mod.rs`, `next_tick`; `replica/speaker.rs`; `daemon/driver.rs` | From 8.4 turns a second to 2 or 3: 1.1 cores, and some of the routers'. The burst of 10 cores goes. But the common phase keeps reports young and shares routers' wake-ups, so do 7 first | Doors' turns at rest; no tenth of the tick has over 20% of the work |
| 10 | **A start verifies the segments that its 20 paths use,** and siblings take ways to far members only when one is dialled | `path/src/set/intake.rs`; `trust/ways/` | [Fewer down segments](cost-of-a-start.md) were put at a fifth of the lookups' checks: 75 to 100 core-seconds. Ways are 0.7 cores of the first minute | Checks until time 0, with `enough_paths` held |
| 11 | **A route hears of a dead link only if it is left short,** by a count of its paths over each link. An answer with no news combines nothing | `directory/link_news.rs`, `find_concerned`; `follow_answer` | About 4 core-seconds in `carrier-outage`, and 2 after new keys | `routes_told` after a cut equals the routes that lack something |

## What this will not reach

- **1.5 idle cores.** Routers alone take 1.55 on `tessaline` and 2.25 on `transit`. Find first how much of that is replicas' packets, by running the routers alone.
- **A start in 30 s.** It needs a third less on `tessaline` and half on `transit`; 4 and 10 give perhaps an eighth. What is left is [a faster library](cost-of-a-start.md), or replicas that pass on unchecked what hosts check anyway, which promise 5 forbids.
- **50,000 segments checked a second.** `flood` has them turned away, so that figure needs a workload whose segments are wanted.

## Smaller things

- Trace the route that keeps `trunks.topo` from settling. It is 30 s of every run, and may be a bug.
- Of a link state's ways, try first without the second core's turn and without the hand-up to the cores: under 10% of what they carry is news.
  A host needs it from one replica only.
- Keys that are certified ahead would move cure 3's work before the rollover, but not the new root, which tips the senders by itself. So weigh them after 1 and 5.
