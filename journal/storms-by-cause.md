# The storms, counted by cause

## The problem

At full size the stampede and the emergency rollover break promises, and a calm network takes 3 to 8 cores. Pacing has been added many times.
So we counted first. Nothing was changed: [the cures](storms-cures.md) are a list.

## How

`patches/count-by-cause.patch`, for 7ac72b3e, has every process count its checks, probes, lookups and messages by cause, and note what it checks or combines a second time.
Its script samples all cores with `perf`, and cuts both into windows:

```sh
RUSTFLAGS="-C force-frame-pointers=yes" cargo build --release -p tessa
python3 causes/causes.py "$PWD/target/release/tessa" trunk      # causes/cases.py names the others
```

There were 14 runs, on two quiet 32-core machines without AVX-512. **A figure is of one run,** with the counting on, and has two digits at best. Sampling was at 47 to 199 Hz,
so 1 core-second is 47 samples or more. Small counts were not printed: "none" means under about 1% of the largest of its kind for repeats, and 5% for the rest.
A *quiet* run plays the same faults at 2,000 messages a second, which shows the control plane without the senders' answer to it.

Files and functions are named as in 7ac72b3e; the sender has been split since.
Tables are **measured**, in core-seconds unless they say otherwise. *Cores'* and *members'* are replicas. What is **inferred** says so, and so is every "least".
A signature check took 94 µs: 533 core-seconds for the 5.7 million of a start.

## What we found

1. **Next to nothing is verified or combined twice in one process.** The waste is in wake-ups, messages, refused lookups and the senders' plans.
2. **The control plane only lights the fire.** `transit-rollover` refused 762,000 and 666,000 of 4 million, and 18 of 80,000 when quiet. `carrier-outage` refused 397,000, and none when quiet.
3. **But new keys alone fill the machine:** 430 core-seconds, where first paths need about 30.
4. **A calm network pays for waking up.** Signatures are under 1% of it on `tessaline`.

## At rest

All flows have sessions, one message a second is sent, and the scenario makes no lookups. In cores:

| | Cores' | Members' | Hosts | Routers | All, with the lab | `idle_cores` of all runs |
| --- | --- | --- | --- | --- | --- | --- |
| `tessaline`, 5 to 20 s after time 0 | 0.9 | 2.0 | 0.4 | 1.7 | 5.1 | 3.4 to 3.9 |
| The same, 55 to 75 s | 0.55 | 1.1 | 0.4 | 1.55 | 3.8 | |
| `transit`, 5 to 20 s | 1.8 | 1.4 | 0.4 | 2.4 | 6.1 | 5.5 to 7.3 |
| The same, 55 to 75 s | 1.35 | 1.15 | 0.4 | 2.25 | 5.3 | |
| Least: one wake-up for each tick that a node needs | 0.02 to 0.04 | 0.2 | 0 | 0.3, and the keepalives' datagrams | | |

The first minute still collects ways to far members (`trust/ways/further.rs`, `Further::poll`), which siblings verify again: 0.7 cores of P-256 on `tessaline`.

Later, its replicas' 33 core-seconds are the kernel (9.4, of which 5.5 for waking), the daemon's loop (5.8), the runtime (3.3), QUIC and frames (4.4), the links module (3.9) and P-256 (0.3).
A door makes 8.4 turns a second, and all that comes to 156 µs a turn. Of the routers' 31, sending is 8.2, waking 6.7 and receiving 2.9. We did not split them between keepalives and replicas' packets.

| Sent a second, though nothing has changed | `tessaline` | `transit` | From `crates/control/src/` |
| --- | --- | --- | --- |
| Heartbeats | 1,950 | 1,960 | `replica/speaker.rs` |
| Digests of link states, clocks, tokens | 1,570 | 1,540 | `links/flood.rs`, `Flood::poll`; `links/clock.rs` |
| Questions for reports among cores and their siblings, and answers | 1,200 | 3,750 | `links/gather.rs`, `Gather::poll`; `links/exchange.rs` |
| Comparisons of stores and of trust | 1,130 | 1,770 | The store; `trust/flood.rs` |
| Reports | 500 | 650 | `links/reports.rs`, `Reports::poll` |

Questions to routers (`links/routers.rs`) were not counted. The cores' exchange is meant to be silent without lookups, and never was: a demand lingers for 2 s and reaches all domains.
In two other runs, members asked 54 and 34 times in 10 s, and cores asked each other 3,500 and 14,000 times. We infer that those few lookups are the checker's. A real network always has as many.

Over a quarter of an idle host's time is reading files: by inference `/proc`, in `underlay/src/idle.rs` and the lab's `host/lateness.rs`.

**The 855 ms tick.** Its first tenth holds 56% of the replicas' work on `tessaline` and 41% on `transit`: **9 to 10 cores for 85 ms.** Under `trunk-stampede` its first three tenths hold 14% each, and the others 8%.
`links/mod.rs`, `next_tick`, puts all members on one phase on purpose, [to share wake-ups](cost-of-freshness.md). We did not measure what that does to deliveries.

Sparse traffic is dear for the same reason. Routers take 1.6 cores at rest, 5.7 with 2,000 messages and 200 lookups a second, and 12 with 100,000 messages.

## `trunk-stampede`

Two runs refused 121 and 357, and broke `failover_1s` 246 and 424 times. The first:

| 5 s each | Before any fault | Cut and stampede | The second of each |
| --- | --- | --- | --- |
| Cores': all; lookups; transport; beaconing; P-256 | 20; 2.6; 4.3; 0.1; 0.9 | 30; 3.2; 5.8; 5.2; 2 | 34; 2.9; 5.3; 8.1; 4.7 |
| Members': all; lookups; P-256 | 22; 2.3; 2.2 | 40; 5.5; 12 | 36; 4.5; 9.5 |
| Hosts: all; sender; directory; P-256 | 34; 10; 1.3; 1.7 | 45; 9.6; 7.5; 11 | 41; 9.4; 8.4; 6.9 |
| Routers | 54 | 31 | 28 |

**The machine is full before the fault,** at 26 cores for 60,000 messages a second. The stampede's work then comes out of the routers' share.

**Replicas** take 8.4 and 10.6 cores for 1,000 uncached lookups a second. In 5 s they sent 115,000 messages, or 23 a lookup: 28,000 are lookups and answers, 30,000 ask for reports or bring them, and 29,000 are
the store's. We infer that most of those are rounds with a majority (`lookup/mod.rs`, `Lookup::sync`). Of the second run's 53 core-seconds, `Lookup::poll` had 6, and `Entry::advance` 4.5 of those: `View::renew` judges
every link of a set again after 100 ms. The least is 4 to 6 messages a lookup, and 3 to 4 core-seconds for the 39,000 new signatures in replicas and hosts.

The stampede's 69,000 lookups had hosts check 113,000 signatures and their replicas 118,000, all for the first time: 23 core-seconds.

**Probes,** before any fault, beside 300,000 messages:

| In `endpoint/src/engine/sender/` | Probes | Why, by reading |
| --- | --- | --- |
| `lease.rs`, `renew_leases` | 84,000 | Each peer that was wanted in the last 10 minutes is due every 2 s. For far ones, `afforded` allows a probe for each message |
| `trial.rs`, `go_on_trial` | 43,000 | `pick_trials` wants any path whose usual delay is below the measured delay of the present one. On a busy machine many are |
| `knock.rs`: knocks, and their covers | 6,500; 6,300 | The lease had run out |
| `search.rs`, `look_at` | 1,600 | A loss. Only these follow from a change |

**Flows that never stop looking for paths** cost time, and no processor. In the 5 s after time 0, all routes together took 3 answers with news. But in the second run the lab waited its whole 30 s for some host's
`Directory::unsettled` to reach 0, with all 200,000 flows connected. That is a third of the 96 s to get ready; the first run took 98. We infer a route that is parked for good on a partial answer
(`directory/answer.rs`, `is_owed`). **Which route, and why, is not traced.**

## `transit-rollover`

| | Calm, scaled to 10 s | New root, keys kept: 10 s | New keys: 10 s | The next 10 s (quiet: 12) |
| --- | --- | --- | --- | --- |
| Quiet: cores'; members' | 26; 19 | 41; 53 | 78; 100 | 95; 103 |
| Quiet: hosts; routers | 16; 84 | 33; 83 | 90; 35 | 98; 37 |
| Quiet: P-256 in all | 4 | 12 | 68 | 66 |
| Loaded: cores'; members' | 32; 24 | 49; 61 | 56; 78 | 61; 81 |
| Loaded: hosts; of that the sender | 92; 28 | 107; 55 | 120; 58 | 129; 58 |
| Loaded: routers | 112 | 69 | 55 | 39 |
| Loaded: probes of searches and trials | 109,000 | 812,000 | 693,000 | 510,000 |
| Loaded: segments' signatures that hosts checked | 0 | 2,100 | 24,000 | 205,000 |
| Quiet: the same | 0 | 81 | 224,000 | 276,000 |

**A new root** costs 66 core-seconds above calm. The least is its 103,000 checks, or 10. Replicas send 165,000 messages for it, over 90 for each replica and host (`trust/flood.rs`).

**It tips the senders, though no path changes.** In the second loaded run's first 2 s, replicas went from 5 cores to 16 and routers from 11 to 5.5. Searches sent 61,000 probes in those 2 s, after 3,300 in the 5 s before.
In the next 8 s, with 98 lookups for a route without a path, hosts sent 622,000 such probes and made 400,000 plans.

**`Peer::judge` (`sender/choice.rs`) is the largest function of the storm:** 48 core-seconds in the 20 s after new keys, and `Peer::plan` 11 more. All P-256 in hosts took 30. It judges every part of every candidate anew, in about 25 µs,
for each peer that has news or whose `plan_at` has passed (`steering.rs`: `path`, `take_news`). The peers of one route share those candidates. In the first 10 s, hosts verified a ninth of what they did when quiet.

**New keys,** quiet, cost 430 core-seconds above calm in 22 s, and not every flow had a new path by the last message.

| Of that | Count | Least |
| --- | --- | --- |
| Segments' signatures, for lookups | 1.07 million | About 200,000 for one path on each of [32,000 routes](emergency-rollover.md), half at hosts |
| Routes' lookups in the first 10 s; those told "busy" | 102,000; **58,000** | 32,000; none |
| Calls of `Host::combine`, 18 core-seconds | 97,000 after answers, 53,000 to top up | Two for each route |
| `Verdicts::of`; the sender's taking of new paths (`route.rs`, `links.rs`) | 9; 11 core-seconds | Once for each segment; for the paths that changed |

So the least for first paths, with the root, is about 320,000 checks, or 30 core-seconds.

## `carrier-outage`, and what a link state costs

| | Calm, scaled to 8 s | A carrier dies: 8 s | Nine links: 8 s |
| --- | --- | --- | --- |
| Quiet: cores'; members'; hosts; routers | 9; 18; 11; 50 | 21; 35; 27; 62 | 25; 39; 35; 59 |
| Quiet: link states that hosts checked | 0 | 16,000 | 5,800 |
| Quiet: segments' signatures that they checked | Under 100 | 32,000 | 70,000 |
| Quiet: routes told of a dead link; calls of `combine` for detours | 0 | 40,000; 912 | 26,000; 5,500 |
| 500,000 a second: cores'; members'; hosts; routers | 11; 19; 88; 99 | 18; 40; 101; 65 | 22; 41; 112; 62 |
| The same: the sender | 34 | 46 | 53 |
| The same: probes of searches and trials | 5,600 | 438,000 | 576,000 |

The least is one check for each record and process: 5 and 2 core-seconds, and the new segments for the few routes that lack a spare. Most of the routes that are told lack nothing; `RouteState::need` and `note_cut` took 3.7 core-seconds to find that.
One cut of a core link told 19,000 routes, and that whole run had 89 lookups for routes. We infer that most new signatures come with the scenario's own lookups, whose answers now hold other segments.

Under load, `judge` and `plan` took 42 core-seconds in 25 s. Probes were most, 600,000, in the 8 s *after the carrier's return*.

### Which way brings a link state first

Records that a process lacked, and those that it had already.

| Way | `carrier-outage`, 500,000 | `bad-day` |
| --- | --- | --- |
| From the signer to its cores | 56; 0 | 0; 0 |
| Over core links | 2,100; 16,000 | 114; 787 |
| To siblings (copies not counted) | 53,000 | 3,400 |
| To hosts | 38,000; 42,000 | 2,300; 20,000 |
| From a core, in the member's turn | 19,000; 6,600 | 477; 718 |
| The same from its second core | 86; 2,000 | 37; 352 |
| Named by a report | 10,200; 6,400 | 508; 434 |
| After digests differed | 8,100; 10,100 | 1,100; 921 |
| From a host to a replica | 71; 7 | 248; 87 |
| And on to the cores | 0; 81 | 4; 225 |
| To the children of a member that is cut off | 0; 0 | 4; 54 |
| Past dead cores; between hubs | None seen | None seen |
| A host's inquiry of a peer | 179, of 1,100 | 0 |

The count cannot tell a core's answers past dead cores from other digests, and no workload has a network with one core. Copies are dropped before any check, so **deleting ways saves code, and hardly any processor.**
The rare ways are for faults that these workloads do not play; only their own tests can show them needless.

## `bad-day`: every replica starts again

It refused 1,900 and broke `busy_when_overloaded` 327 times. In the 10 s after the restart replicas took 197 core-seconds, against 33 when calm. A quiet run of that fault alone:

| Members' replicas | First 5 s | Next 10 s |
| --- | --- | --- |
| All (calm: 9 and 19) | 97 | 73 |
| P-256 | 18 | 24 |
| The store, 9 of it in `Checks::restore` | 16 | 1.6 |
| Page faults; transport; trust | 11; 8.5; 6.8 | 2.1; 7.5; 2.1 |
| Checks of TRCs, certificates, rosters and decisions | **184,000** | None |
| Checks for lookups; for ways, with their siblings' | 5,100; none | 150,000; 123,000 |

The cores' replicas took 24 and 33. The scenario's lookups took up to 11 s (99%), counting the 5 s with no replica. Each replica checks 158 signatures that it had checked before it died: `Checks::restore` (`store/src/record.rs`)
spares only chains, and `Credentials::load` verifies the folder's TRCs. The least is no check at all, and one handshake for each connection.

## `flood`

Every promise held, 50,000 segments a second arrived, and all 6,100 lookups were answered (99% in 219 ms). Replicas took 5.2 cores, against 3.7 before; routers 10, hosts 7 and the lab 3.

**It does not show 50,000 checks a second.** Registrars checked 3,000 signatures of the 500,000 valid segments, and 125 of the forged. The rest were turned away unchecked. At 94 µs, checking all would take 4.7 cores for each new signature in a segment.

## A start from no keys

| | `tessaline`: network; then hosts | `transit` |
| --- | --- | --- |
| Seconds | 30; 33 | 32; 37 |
| Cores' | 120; 86 | 352; 163 |
| Members' | 308; 324 | 338; 348 |
| Hosts | 0; 450 | 0; 521 |
| Routers | 64; 61 | 70; 73 |
| All, with the lab | 1,440 | 1,890 |
| P-256; hosts' X25519; their directories | 533; 61; 71 | 795; 59; 81 |
| Checks: lookups, at hosts; at replicas | 2.0; 1.9 million | 2.7; 2.6 million |
| Checks: of what siblings send | 680,000 | 1.6 million |
| Checks: certificates at replicas; beacons | 540,000; 110,000 | 580,000; 350,000 |

That `tessaline` run was its machine's first, with 100 core-seconds of page faults; later ones were ready after 50 to 62 s. Thirty seconds are 960 core-seconds, so **`transit` cannot make it without fewer checks.**
On `trunks.topo`, 66,000 of 148,000 lookups were told "busy", and senders made 4.6 million plans for 200,000 flows.

## What is done twice in one process

| | Repeats | Where |
| --- | --- | --- |
| Segments' signatures, in starts, the stampede and rollovers | None | |
| A new TRC's signatures, at cores' replicas | 7,000 of 12,000, or 0.7 core-seconds | By inference a reload, which parses the folder's TRCs anew |
| `Host::combine` on the same segments and link states | 3 to 5% at a start, 10% after new keys | `follow_answer` works out `has_news`, and combines in either case |

## Wrong guesses

- **"Hosts verify and combine the same again and again."** They do so once. They *judge* again and again.
- **"Flows that look for paths load the stampede's replicas."** The scenario's own 1,000 lookups a second do.
- **"Ten ways make a link state dear."** Its copies cost no check.
- **"The rollover is short of signatures' time."** P-256 is under a third of the quiet storm, and a seventh of the loaded one.
