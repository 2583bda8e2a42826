# Splitting the sender's state, with no change of behaviour

## The problem

The sender's rules must change, since one slow machine can make it multiply its traffic. But any rule could reach any state:
87 signatures took the whole `Context`, and 14 files each added methods to `Peer` and to `Sender`. A loss was counted by five mechanisms in four files, and nobody could say who else read them.

## First, a hash of each run

[`sim/hash.rs`](../crates/endpoint/src/sim/hash.rs) hashes each packet of each host (time, next hop, ends, path, kind, number, length), each event and request, and each host's deadline and counters after each round.
96 runs are pinned: 13 workloads, three of them also on stock routers, four seeds of each of ten troubles, and 40 mixed runs. They take 80 to 110 s on four shared cores.

- **The first hashes never repeated,** though the runs' summaries did. An ECDSA signature has 70 to 72 bytes at random, and so had every hello. Leaving that length out would not do, since it shifts packets on a line with a rate.
  A simulated host now signs until it has 71 bytes. Since then the debug and the release build agree on all 66 runs that both played, and so do repeats.
  Four hand-written tests still vary, with the old sender as with the new. They seem to be those in which a host signs again.
- **The seeded runs left much of the sender out.** None had a call, a priority, a preference, a new policy, a returned message or a restart. The new [mixed run](../crates/endpoint/src/sim/mixed.rs) has them.
- With `TESSA_HASHES_TO`, the 756 worlds of the 209 hand-written engine tests are hashed too.
- The count of flight entries scanned costs time in the simulator, so it is behaviour too. Asking once for every ack whether it had overtaken a packet was simpler, and would have changed that count. It stays as it was.

To see what the pins notice, 24 small changes were made to the split sender, one at a time. **22 changed a hash,** all of them among the 40 mixed runs:

| Mixed runs changed | Change |
| --- | --- |
| 33 to 40 | Timers 1 ms coarser; minor news never waits; suspects keep false timeouts; five rivals for six; no relapse; a stall counts as lag; three spares for two |
| 12 to 27 | Stale messages stay; no lease is renewed; protected messages are recalled; an absent peer blames links; seven paths for eight in a last try; no outside spare; three of a flow for four; a guess keeps 81% for 80%; 11 acks for 12; a lost reply bars nothing |
| 1 to 8 | A search sleeps a stage later; 15 questions for 16; no early liveness probe; blame from a third for a quarter; no last try outside a preference |
| **None,** nor in the pinned troubles and workloads on our routers | Hellos of several sessions share no stage; a paused host takes round trips |

No hash covers the driver, several engines in one host, inquiries or witnesses.

## The options

| Option | Verdict |
| --- | --- |
| A borrowed view that holds a peer and the context, so that no signature names either | Not built. The count would be 0, and every method could still reach everything |
| Parts that queue all their actions, to be run afterwards | Not built. A probe changes what is awaited and what the limits have left, and the same plan reads both again. That changes behaviour |
| Three parts, with the choice of a path inside path health | Choosing needs the costs, the search and the tolls. It became a fourth part, so that path health only rates. Liveness fitted none, and is a fifth |
| **Parts with private state, lent read-only views, and returning what is to be done; the peer carries that out at once** | Chosen |

Each part has a half for the host, one for each peer, and some have one for each path. All three are private to its folder. The halves for a path stay in one `PathState`, so that one prefetch loads them.

| Folder | Owns | Events | Returns |
| --- | --- | --- | --- |
| `recovery/` | Flight, round trips, reported waits, the retry ladder and its budgets | `on_sent`, `on_ack`, `expire`, `on_resends`, `widen` | `Ack`, overdue packets, resends, `Step`, `Probes` |
| `health/` | Estimate, loss scores, suspects, records, trials | `on_ack`, `on_loss`, `on_link` | `News`, and `Rating`s from `costs` |
| `steering/` | Current path, spares, detours, preference, shrunk packets | `on_news`, `choose` | `Chosen`, and `Paths` to read |
| `admission/` | Admission queue, credit, lag, pace, limits, backlog | `on_sent`, `on_ack`, `on_loss` | `may_start`, `may_send`, `next_piece`, and `Pressure` to read |
| `liveness/` | Leases and liveness probes | `on_ack`, `on_cut_off` | `Gate` |

The old words were knock (liveness probe), lobby (admission queue), rung (stage), debt (loss score), answer (ack), `Judged` (`Rating`), `Told` (`ReportedQueue`), `Trouble` (`Symptoms`) and `Standing` (`Adherence`). Older entries, patches and some tests' names still use them.

## What came of it

The names changed in one commit, and the state was split in the next. No hash changed: on the 96 pinned runs, on 763 fresh ones of every kind, or in 752 of the 756 hand-written worlds. The other four are those that vary by themselves.

| | Before | After |
| --- | --- | --- |
| Signatures that take `Context` | 87 | 0. It is gone |
| Those that take both `Shared` and `Sessions`, which is nearly as much | | 29, all in `peer/` |
| Those that take `Shared` alone, and so can send nothing | | 11, all in `peer/` |
| Those of the five parts that take either | | 0 |
| Files that add methods to `Peer`; to `Sender` | 14; 14 | 4; 6 |
| Lines, with unit tests | 9,769 | **12,056** |

**It is 23% longer,** by argument lists, accessors and the types that carry results. A part's interface is also wider than the handful of events that was hoped for: `PathHealth` has 20 methods and `Recovery` 36, since each of today's rules needs its own. Pruning should shrink both.
`Session` and the routes still have public fields.

Instructions for one message, counted by callgrind over both engines, with no sockets and no simulator:

| Messages | Before | Renamed | Split | Change |
| --- | --- | --- | --- | --- |
| 256 bytes, one at a time | 22,512 | 22,500 | 22,666 | +0.7% |
| 256 bytes, 64 at a time | 12,935 | 12,937 | 12,964 | +0.2% |
| 2,425 bytes, 16 at a time | 37,481 | 37,482 | 37,544 | +0.2% |
| 100 kB | 1,328,640 | 1,328,530 | 1,329,730 | +0.1% |

So **it is slightly dearer,** where the aim was no dearer. The cause is which small functions get inlined. Nine more hints to inline gave +0.2%, +0.4%, +0.4% and +0.8%, and were dropped. Time and cache misses were not measured.
Counting a whole simulated run was a wrong first try: it gave −0.4% and then +1.0% for nearly the same sender, because the simulator's own heap was inlined in one build and not in the other.
`examples/speed.rs` runs for a fixed time and batches by the clock, so its counts cannot show so little.

## What looked wrong

All of this is by reading, and none was changed.

**Traffic that no budget bounds**

- Each stage of each peer has two free probes, and at stages 2 and 3 one for each link (`HostRecovery::afford`). The budgets are for each host, and nothing bounds their sum.
- A full liveness probe's cover is paid for by nothing else, and one with a `reserve` on a long path by nothing at all (`Liveness::check`).
- From its second loss on, a piece goes with copies whatever is left of `Search::copies` (`Recovery::take_copies`).
- An overloaded peer is sent fewer probes, but a receiver that has just stalled cannot say so, and a stall that drains is never lag (`Admission::on_socket_wait`). So the ladder is widest when a host has stopped.

**Evidence that is miscounted**

- `Record::sample` takes the whole round trip, with what the receiver held. `Ack::is_timely` does too.
- Every timely late ack takes a loss off its path's record (`Record::take_back`), even if that timeout was excused or shared its slot, and so was never counted. False timeouts can thus cancel real losses. `Estimate::withdraw` likewise remits for parts that the loss did not add to.
- A search that a link report begins has no `largest`, so unless a resend is lost first, stage 2 probes with the smallest packet, and takes its ack for any size.
- `PathHealth::costs` notes that the estimate was weighed even when its budget refused.

**Work that grows**

- `Flight::expire` goes through the whole flight as often as every 2 ms, and `Sender::tend` through all of a session's messages every 50 ms.
- A reply that comes by none of its call's paths is compared with every path of the host (`path_like`).
- Each change of one peer's policy goes through all sessions. Leases go through all peers every 200 ms, and `Turns::serve` through all that wait, for each pass.
- Overdue packets are forgotten only by the next timeout.

**The same thing twice**

- Overload has six forms: `is_overloaded`, `strain`, `lasting_strain`, `is_starved`, `is_crowded`, and the stale `was_overloaded`.
- A path has two smoothed and two least round trips, in `PathRtt` and in `Record`. Its losses are counted in `lost`, `loss_score`, `overflow`, `PendingLosses`, the suspects and the estimate.
- `RETRY`, `FEW`, `SIGNS` and `UNCONFIRMED` each stand for several unrelated things, so none can be tuned alone.
- Rating paths also moves the preference, and asking for the path may plan and probe. So `Sender::hindrance`, which only words a refusal, can send a packet.

## Where the rules for slow machines go

| Rule | State | Acts in |
| --- | --- | --- |
| 1. While timeouts prove false, send no copies or trials, and two probes a stage | A count in `HostRecovery`, fed in `Recovery::on_ack` by `Ack::is_false_alarm` | `take_copies`, `pick_probes`, `afford`, and `allowances` for a longer wait. Trials learn of it through `Activity`. If it is one more cause of `Pressure::is_overloaded`, copies and rivals stop with no other change |
| 2. Unreported delay is the peer's lag, and bounds its flight | A second `Lag` in `Admission`, fed in `Admission::on_delay`, which has that delay | `Pressure::strain`, which `Pace::has_room` obeys already. `Symptoms` and the guess then serve only bulk |
| 3. What a host has held never counts against a path, and a lagging peer blames no link | None: `Ack::held` and `Pressure::unread` exist | `Ack::is_timely` in `Recovery::on_ack`; `Record::sample` in `PathHealth::on_ack`; `Overdue::is_excused` in `Peer::on_timeout` |
| 4. The last router acks probes | A new `Cargo`, and a time in `Timing` | `PathHealth::on_ack` credits the path. `Recovery` stops widening, and `Liveness` is not told. It could replace `was_deserted`, `on_absence` and rule 1 |
| Trouble never multiplies traffic | One budget in place of `searches`, `silent_retries`, `trials` and `full_probes` | Every packet passes `Peer::transmit` with its `Cargo`, so it can be counted and asserted there |
