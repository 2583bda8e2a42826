//! The sender's constants, by the part that they chiefly serve, and where each comes from.

use std::time::Duration;

use tessa_clock::Budget;

use crate::engine::LEASE;

// All parts.

/// The time in which promise 4 has traffic leave a failed link.
pub(super) const PROMISE: Duration = Duration::from_secs(1);
/// The time between the stages of a search from the second on, unless the RTO is longer: a few tries in the
/// second that promise 4 allows, and no burden to a peer that is only stalled.
pub(super) const RETRY: Duration = Duration::from_millis(250);
/// Timeouts that fall within this time of each other are handled together.
pub(super) const TIMER_GRAIN: Duration = Duration::from_millis(2);
/// The most that the unsettled messages of one host count for. No peer gets more than is left for
/// the others. Past either limit, senders are told "busy".
pub(super) const MAX_HOST_BYTES: usize = 256 << 20;
/// The most outgoing sessions of one host, at about 3 KB each. Past it, senders are told "busy".
pub(super) const MAX_SESSIONS: usize = 100_000;
/// The hellos that a peer is sent: a little more than it takes, in bursts that its socket holds. More
/// would only crowd out the packets of open sessions.
pub(super) const HELLOS: Budget = Budget::new(2500, 512);

// Admission.

/// Rates and delays are judged over this long, which is how often a router repeats a notice.
pub(super) const ROUND: Duration = Duration::from_millis(100);
/// The packets needed to measure a rate to within a quarter.
pub(super) const SAMPLE: f32 = 16.0;
/// The bytes of a full packet, roughly.
pub(super) const PACKET: f32 = 1400.0;
/// The lowest limit, in bytes a second: a payment in ten seconds.
pub(super) const LEAST_RATE: f32 = 200.0;
/// The share of a queue's rate that a limit keeps, so that the queue drains: while it is long, and at most.
pub(super) const KEPT: (f32, f32) = (0.75, 0.92);
/// The least and the most time in which a limit first doubles.
pub(super) const GROWS_IN: (Duration, Duration) =
    (Duration::from_millis(500), Duration::from_millis(1500));
/// The longest unreported delay that is not taken for a queue. Holding payments back for less would only move
/// their wait to the sender.
pub(super) const TOLERATED: Duration = Duration::from_millis(80);
/// An ack is slow if it is so much later than its way and the usual batching explain. That is about where the
/// first timeouts come.
pub(super) const SLOW: Duration = Duration::from_millis(40);
/// The share of a host's packets that may go again in vain before it trusts its alarms less.
pub(super) const WASTE: f32 = 0.02;
/// The delay that a node may add by scheduling and batching alone.
pub(super) const NOISE: Duration = Duration::from_millis(4);
/// The signs of a queue needed to set a limit. A reroute gives two: one for each direction.
pub(super) const SIGNS: u8 = 3;
/// The share of loss from which a short queue is taken to be full.
pub(super) const OVERFLOW: f32 = 0.15;
/// The share of loss up to which payments fare better with resends than with a limit. If they overfill a queue,
/// their resends soon take it past that.
pub(super) const STORM: f32 = 0.5;
/// The most loss that is taken for a link's own. Resends take a full line's to 90%, which must exceed it by
/// [`OVERFLOW`] to be noticed.
pub(super) const MOST_STRAY: f32 = 0.75;
/// More loss than this, with no queue, is an outage. A line that passes only small packets shows 91% or more.
pub(super) const OUTAGE: f32 = 0.85;
/// The lowest limit that loss without a queue can set, in bytes a second.
pub(super) const LOSSY_RATE: f32 = 100e3;
/// A peer starts at 100 Mbit/s, the slowest line that members lease, in bytes a second.
pub(super) const FIRST_RATE: f32 = 12.5e6;
/// The bytes that may always leave for a peer at once. At [`FIRST_RATE`] they take 10 ms.
pub(super) const BURST: f32 = 131_072.0;
/// A message of more bytes is bulk, which gives way to payments. The longest payments have 10 kB.
pub(super) const BULK: u32 = 12 << 10;
/// Small messages go on at their rate through a silence of twice this.
pub(super) const SMALL_SLACK: Duration = Duration::from_millis(500);
/// A host is strained once packets lie for this long in its socket. On a healthy full machine one in a hundred
/// waits for 20 ms (journal/measuring-waits.md).
pub(super) const STRAINED: Duration = Duration::from_millis(100);
/// A host that is behind starts as many payments as keep its socket's wait and its receivers' at this, together.
/// A longer one delivers no more (journal/overloaded-hosts.md).
pub(super) const AIMED_LAG: Duration = Duration::from_millis(50);
/// One that refuses payments aims at this, and keeps no more than this waiting. That delivers more, and
/// sooner (journal/shedding.md).
pub(super) const SHEDDING_LAG: Duration = Duration::from_millis(20);
/// The payments that a host which is behind may start for each message that it receives, and the most that it
/// saves up. Hosts that pay each other slow down only if the first is well under one.
pub(super) const BESIDE_OTHER_WORK: (f32, f32) = (0.5, 256.0);
/// The most messages of one flow that leave the admission queue together, and how far from its front they may be.
pub(super) const GATHERED: (usize, usize) = (4, 64);
/// How long a limit may hold a message: while others are being refused, and before.
pub(super) const HOLD: (Duration, Duration) = (RETRY, PROMISE);

// Liveness.

/// A full liveness probe is as large as its message, and its cover is probed with it, so that a failure delays the
/// message no more than in a busy flow. Without this budget, quiet flows would triple a host's load.
pub(super) const FULL_LIVENESS_PROBES: Budget = Budget::new(5, 20);
/// A lease is renewed at this age, which leaves the renewal as long as a failover has.
pub(super) const RENEW_AT: Duration = LEASE.saturating_sub(PROMISE);
/// Leases are looked at this often, so that a lost renewal can be repeated before its lease ends.
pub(super) const RENEW_EVERY: Duration = Duration::from_millis(200);
/// The unacked renewals in a row after which a peer has probably gone. Its next message needs a liveness probe.
pub(super) const RENEW_TRIES: u8 = 2;
/// The messages that pay for one renewal. The peak needs about one in sixty (journal/keeping-leases.md).
pub(super) const MESSAGES_PER_RENEWAL: usize = 16;
/// On a round trip below the first, a liveness probe costs less than it takes to notice a cut, so no lease is
/// renewed. Past the second it costs as much as a failover, and one message pays for a renewal that is likely
/// to be needed (journal/the-tail.md).
pub(super) const DEAR_ROUND_TRIP: (Duration, Duration) =
    (Duration::from_millis(50), Duration::from_millis(125));

// Recovery.

/// The most that routers' reports add to a timer, which is all that a liar can gain.
pub(super) const MOST_FOR_ROUTERS: Duration = Duration::from_millis(200);
/// The most that all reports add to a timer. A link that loses packets is still left within promise 4's second.
pub(super) const MOST_FOR_ALL: Duration = Duration::from_millis(600);
/// A report holds for this long beyond its wait. A router repeats it every 100 ms, so two may be lost.
pub(super) const REPORT_LASTS: Duration = Duration::from_millis(300);
/// A report holds for this long if its queue does not drain by itself. A starved host's next stall, of which it
/// can say nothing beforehand, comes within about that time (journal/reported-waits.md).
pub(super) const OVERLOAD_LASTS: Duration = Duration::from_secs(2);
/// The reports whose signatures a host checks, at 35 µs each: under a hundredth of a core.
pub(super) const CHECKS: Budget = Budget::new(200, 50);
/// The packets that go with copies: in a stage, which is two payments, and in a last try, which is what a busy flow
/// has in flight. The rest follow the first ack, since the copies of all who lose a link can overload its spares.
pub(super) const COPIED: (u8, u8) = (4, 128);
/// The paths that are probed beside the current one, where not all are.
pub(super) const FEW: usize = 3;
/// Copies and probes that look for a path: enough for 20 peers to probe all of theirs at once. Acks
/// earn more, so that this floor matters only when few come.
pub(super) const SEARCHES: Budget = Budget::new(100, 1200);
/// The acks that earn one probe for searches and one for trials, which keeps both under 2% of a busy host's packets.
pub(super) const ACKS_PER_PROBE: u32 = 64;
/// What a host may add for the peers that have met a queue. Hosts that meet one queue all spend at once, so each
/// saves only for two searches.
pub(super) const SHARE: Budget = Budget::new(2, 16);
/// So many acks earn one of those, which keeps them to 5% of the host's packets.
pub(super) const ACKS_PER_SHARE: u32 = 20;
/// The stages of peers that have fallen silent. Each ack earns one, so this floor binds only a host that
/// hears next to nothing. The probes of many such hosts would keep a queue full.
pub(super) const SILENT_RETRIES: Budget = Budget::new(12, 100);

// Steering.

/// The comparisons of paths that no loss or report calls for, at some 20 µs each.
pub(super) const REVIEWS: Budget = Budget::new(25, 200);
/// So many acks earn one more, which keeps them to a few percent of a busy host's time.
pub(super) const ACKS_PER_REVIEW: u32 = 64;

// Path health.

/// The share of loss from which promise 4 has a flow leave a link.
pub(super) const HEAVY: f32 = 0.2;
/// The acks in a row that clear a link of any losses. With a heavy loss they come once in a million.
pub(super) const PROOF: u32 = 62;
/// The acks in a row that let a peer return to a suspect link, if its own path is in more doubt. A loss of a
/// quarter each way passes that once in 1,000.
pub(super) const TRIAL: u8 = 12;
/// The acks needed to cancel one loss, so a loss score grows from a loss of 14% on.
pub(super) const ACKS_PER_LOSS: u16 = 6;
/// The loss score, in packets, that chance does not explain. A heavy loss reaches it in about 75 packets, and one
/// of 3% after under one loss in 10,000.
pub(super) const HEAVY_SCORE: u8 = 5;
/// Packets that leave within this time share their fate, as a router's shortest round bundles them.
pub(super) const TOGETHER: Duration = Duration::from_millis(4);
/// The odds that a link has just turned hostile, before a loss on it is weighed.
pub(super) const ONSET: f32 = 0.01;
/// The odds below which a link is cleared. After one loss that takes 39 acks.
pub(super) const CLEARED: f32 = ONSET * ONSET;
/// The least and the most of a host's packets that are taken to be lost by chance.
pub(super) const STRAY: (f32, f32) = (0.004, 0.03);
/// The latest losses that a host weighs. A search of every path takes a quarter of them.
pub(super) const WEIGHED: usize = 128;
/// The losses that a host goes through, at half a microsecond each: under a two-hundredth of a core.
pub(super) const WEIGHINGS: Budget = Budget::new(8000, 16 * WEIGHED as u64);
/// A loss is forgotten after this long. Probes renew it four times as often, while a flow misses its path.
pub(super) const FORGOTTEN: Duration = Duration::from_secs(64);
/// Messages may cross a suspect link for this long after the loss: promise 4's second, less what a
/// busy host may take to send.
pub(super) const GRACE: Duration = Duration::from_millis(700);
/// Links fail together, and this is about twice the time that their link states take to come, once replicas run.
pub(super) const AFTERMATH: Duration = Duration::from_secs(3);
/// A notice or a silence that no link state has followed in this time will get none.
pub(super) const UNCONFIRMED: Duration = Duration::from_secs(10);
/// The cost, in seconds, of picking a path that turns out to be bad: about two stages of a search.
pub(super) const SETBACK: f32 = 0.5;
/// The cost of breaking promise 4. Even odds of that then outweigh a notice and a lost packet together.
pub(super) const BREACH: f32 = 10.0 * SETBACK;
/// The cost of each packet by which a lasting loss score passes [`HEAVY_SCORE`]. Two outweigh a path's latest loss.
pub(super) const EXCESS_COST: f32 = 1.4 * SETBACK;
/// Probes that prove a path: enough for 20 peers at once. Acks earn more of these too.
pub(super) const TRIALS: Budget = Budget::new(25, 720);
/// The acks that earn a trial's probe while all links lose a little. At 1% each, clearing them takes one in five.
pub(super) const NOISY_ACKS_PER_PROBE: u32 = 4;
