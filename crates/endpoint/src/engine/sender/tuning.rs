//! The sender's constants, and where each comes from.

use std::time::Duration;

use tessa_clock::Budget;

use super::PROMISE;
use crate::engine::LEASE;

/// Rates and delays are judged over this long, which is how often a router repeats a notice.
pub(super) const ROUND: Duration = Duration::from_millis(100);
/// So many packets tell a rate to within a quarter.
pub(super) const SAMPLE: f32 = 16.0;
/// The bytes of a full packet, roughly.
pub(super) const PACKET: f32 = 1400.0;
/// The least limit, in bytes a second: a payment in ten seconds.
pub(super) const LEAST_RATE: f32 = 200.0;
/// What a limit keeps of the rate that a queue serves, so that it drains: while it is long, and at most.
pub(super) const KEPT: (f32, f32) = (0.75, 0.92);
/// The least and the most time in which a limit first doubles.
pub(super) const GROWS_IN: (Duration, Duration) =
    (Duration::from_millis(500), Duration::from_millis(1500));
/// Delay that nobody has reported is no queue up to this. Holding payments back for less would only move it here.
pub(super) const TOLERATED: Duration = Duration::from_millis(80);
/// What a node may add by scheduling and batching alone.
pub(super) const NOISE: Duration = Duration::from_millis(4);
/// So many signs of a queue set a limit. A reroute gives two: one for each direction.
pub(super) const SIGNS: u8 = 3;
/// Loss behind a short queue says that it is full from this share on.
pub(super) const OVERFLOW: f32 = 0.15;
/// Up to this loss payments fare better with resends than with a limit. If they overfill a queue, their resends
/// soon take it past that.
pub(super) const STORM: f32 = 0.5;
/// The most loss that is taken for a link's own. Resends take a full line's to 90%, which must exceed it by
/// [`OVERFLOW`] to be noticed.
pub(super) const MOST_STRAY: f32 = 0.75;
/// More loss than this, with no queue, is an outage. A line that passes only small packets shows 91% or more.
pub(super) const OUTAGE: f32 = 0.85;
/// No loss without a queue holds a sender below this, in bytes a second.
pub(super) const LOSSY_RATE: f32 = 100e3;
/// A peer starts at 100 Mbit/s, the slowest line that members lease, in bytes a second.
pub(super) const FIRST_RATE: f32 = 12.5e6;
/// What may always leave for a peer at once. On that line it takes 10 ms.
pub(super) const BURST: f32 = 131_072.0;
/// A message of more bytes is bulk, which gives way to payments. The longest payments have 10 kB.
pub(super) const BULK: u32 = 12 << 10;
/// Small messages go on at their rate through a silence of twice this.
pub(super) const SMALL_SLACK: Duration = Duration::from_millis(500);
/// The hellos that a peer is sent: a little more than it takes, in bursts that its socket holds. More
/// would only crowd out the packets of open sessions.
pub(super) const HELLOS: Budget = Budget::new(2500, 512);
/// A host is strained once packets lie for this long in its socket. On a healthy full machine one in a hundred
/// waits for 20 ms (journal/measuring-waits.md).
pub(super) const STRAINED: Duration = Duration::from_millis(100);
/// A host that is behind starts as many payments as keep its socket's wait and its receivers' at this, together.
/// A longer one delivers no more (journal/overloaded-hosts.md).
pub(super) const AIMED_LAG: Duration = Duration::from_millis(50);
/// It may start so many for each message that it receives, and save up for one turn. Hosts that pay each
/// other slow down only if that is well under one.
pub(super) const BESIDE_OTHER_WORK: (f32, f32) = (0.5, 256.0);
/// So many of one flow leave the lobby together, as in a peer's turn, if they are among the first so many.
pub(super) const GATHERED: (usize, usize) = (4, 64);
/// How long a limit may hold a message: while others are being refused, and before.
pub(super) const HOLD: (Duration, Duration) = (RETRY, PROMISE);

/// A lease is renewed at this age, which leaves the probe as long as a failover has.
pub(super) const RENEW_AT: Duration = LEASE.saturating_sub(PROMISE);
/// Leases are looked at this often, so that a lost probe can be repeated within that time.
pub(super) const RENEW_EVERY: Duration = Duration::from_millis(200);
/// A peer that leaves so many probes in a row unacked has probably gone. Its next message knocks.
pub(super) const RENEW_TRIES: u8 = 2;
/// So many messages pay for one such probe. The peak needs about one in sixty (journal/keeping-leases.md).
pub(super) const MESSAGES_PER_RENEWAL: usize = 16;
/// A knock on a round trip below the first costs less than it takes to notice a cut, so it is not worth a probe.
/// Past the second it costs as much as a failover, and one message pays for that (journal/the-tail.md).
pub(super) const DEAR_ROUND_TRIP: (Duration, Duration) =
    (Duration::from_millis(50), Duration::from_millis(125));

/// The most that routers' reports add to a timer, which is all that a liar can gain.
pub(super) const MOST_FOR_ROUTERS: Duration = Duration::from_millis(200);
/// The most that all reports add. A link that loses packets is still left within promise 4's second.
pub(super) const MOST_FOR_ALL: Duration = Duration::from_millis(600);
/// A report holds for this long beyond its wait. A router repeats it every 100 ms, so two may be lost.
pub(super) const REPORT_LASTS: Duration = Duration::from_millis(300);
/// It holds for this long if its queue does not drain by itself. A starved host's next stall, of which it
/// can say nothing beforehand, comes within about that time (journal/reported-waits.md).
pub(super) const OVERLOAD_LASTS: Duration = Duration::from_secs(2);
/// The reports whose signatures a host checks, at 35 µs each: under a hundredth of a core.
pub(super) const CHECKS: Budget = Budget::new(200, 50);

// Where a packet goes.

/// The time between stages from the second on, unless the RTO is longer: a few tries in the second
/// that promise 4 allows, and no burden to a peer that is only stalled.
pub(super) const RETRY: Duration = Duration::from_millis(250);
/// The loss from which promise 4 has a flow leave a link.
pub(super) const HEAVY: f32 = 0.2;
/// So many acks in a row clear a link of any losses. With a heavy loss they come once in a million.
pub(super) const PROOF: u32 = 62;
/// So many let a peer return to a suspect link, if its own path is in more doubt. A loss of a quarter each way passes once in 1,000.
pub(super) const TRIAL: u8 = 12;
/// A loss undoes so many acks, so a [loss score](super::loss_score) grows from a loss of 14% on.
pub(super) const ACKS_PER_LOSS: u16 = 6;
/// A heavy loss runs up a loss score of so many packets in about 75. One of 3% does so after under one loss in 10,000.
pub(super) const HEAVY_SCORE: u8 = 5;
/// Packets that leave within this time share their fate, as a router's shortest round bundles them.
pub(super) const TOGETHER: Duration = Duration::from_millis(4);
/// The odds that a link has just turned hostile, before a loss on it is weighed.
pub(super) const ONSET: f32 = 0.01;
/// Below these odds it is cleared. After one loss that takes 39 acks.
pub(super) const CLEARED: f32 = ONSET * ONSET;
/// The least and the most of a host's packets that are taken to be lost by chance.
pub(super) const STRAY: (f32, f32) = (0.004, 0.03);
/// The latest losses that a host weighs. A search of every path takes a quarter of them.
pub(super) const WEIGHED: usize = 128;
/// The losses that it goes through, at half a microsecond each: under a two-hundredth of a core.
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
/// What it costs, in seconds, to pick a path that turns out to be bad: about two stages of a search.
pub(super) const SETBACK: f32 = 0.5;
/// What it costs to break promise 4. Even odds of that then outweigh a notice and a lost packet together.
pub(super) const BREACH: f32 = 10.0 * SETBACK;
/// What each packet of a lasting loss score costs beyond those that chance explains. Two outweigh a path's latest loss.
pub(super) const EXCESS_COST: f32 = 1.4 * SETBACK;
/// So many packets of a stage go with copies: two payments. The rest follow the first ack, since the
/// copies of all who lose a link together can overload its spares. A last try covers what a busy flow has in flight.
pub(super) const COPIED: (u8, u8) = (4, 128);
/// The paths that are probed beside the current one, where not all are.
pub(super) const FEW: usize = 3;
/// Copies and probes that look for a path: enough for 20 peers to probe all of theirs at once. Acks
/// earn more, so that this floor matters only when few come.
pub(super) const SEARCHES: Budget = Budget::new(100, 1200);
/// Probes that prove a path: enough for 20 peers at once. Acks earn more of these too.
pub(super) const TRIALS: Budget = Budget::new(25, 720);
/// So many acks earn one of each, which keeps both under 2% of a busy host's packets.
pub(super) const ACKS_PER_PROBE: u32 = 64;
/// So many earn a trial's probe while all links lose a little. At 1% each, clearing them takes one in five.
pub(super) const NOISY_ACKS_PER_PROBE: u32 = 4;
/// Stages for peers that have fallen silent. Each ack earns one, so this floor binds only a host that
/// hears next to nothing. The probes of many such hosts would keep a queue full.
pub(super) const SILENT_RETRIES: Budget = Budget::new(12, 100);
