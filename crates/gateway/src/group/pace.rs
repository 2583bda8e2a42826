//! How long the seats take to answer each other. All of a group's times follow from that.

use std::time::Duration;

use tessa_clock::Mono;

use super::SEATS;
use super::wire::Echo;

/// A group's times are made for seats whose round trip and sync together take at most this.
pub(super) const USUAL_EXCHANGE: Duration = Duration::from_millis(60);
/// A later echo shows a fault, and no distance.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);
const PING_PERIOD: Duration = Duration::from_millis(200);

/// The slowest exchange between two seats: a round trip and a sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pace(Duration);

impl Default for Pace {
    fn default() -> Pace {
        Pace(USUAL_EXCHANGE)
    }
}

impl Pace {
    /// What a time that suits near seats with quick disks becomes at this pace.
    pub fn stretch(self, time: Duration) -> Duration {
        time.mul_f64(self.0.div_duration_f64(USUAL_EXCHANGE))
    }
}

/// One seat's measurements. Each seat also tells the others what it has measured, so that all go at one pace.
#[derive(Default)]
pub(super) struct Gauge {
    /// An overloaded disk is uneven, and an election fails on its slow syncs.
    syncs: Lasting<12, 3>,
    peers: [Peer; SEATS],
    ping_at: Mono,
}

#[derive(Default)]
struct Peer {
    /// The end of a pause brings a row of late echoes, and then a prompt one.
    round_trips: Lasting<3, 3>,
    heard_at: Mono,
    /// The stamp of an echo that has come since the last poll.
    echoed: Option<Duration>,
    sync: Duration,
    exchange: Duration,
}

/// The last `N` samples. Only a delay that `K` of them show counts, so a hiccup slows nothing down.
struct Lasting<const N: usize, const K: usize>([Duration; N]);

impl<const N: usize, const K: usize> Default for Lasting<N, K> {
    fn default() -> Self {
        Lasting([Duration::ZERO; N])
    }
}

impl<const N: usize, const K: usize> Lasting<N, K> {
    fn add(&mut self, sample: Duration) {
        self.0.rotate_right(1);
        self.0[0] = sample;
    }

    fn get(&self) -> Duration {
        let mut samples = self.0;
        *samples.select_nth_unstable(N - K).1
    }
}

impl Gauge {
    pub fn pace(&self) -> Pace {
        let told = self.peers.iter().map(|it| it.exchange);
        Pace(told.fold(self.exchange().max(USUAL_EXCHANGE), Duration::max))
    }

    pub fn add_sync(&mut self, took: Duration) {
        self.syncs.add(took);
    }

    /// Returns the stamp of a ping to the other seats, if one is due.
    pub fn poll(&mut self, now: Mono) -> Option<u64> {
        let stamp = now - Mono::default();
        for peer in &mut self.peers {
            let took = peer.echoed.take().map(|it| stamp.saturating_sub(it));
            if let Some(took) = took.filter(|it| *it <= MAX_ROUND_TRIP) {
                peer.round_trips.add(took);
                peer.heard_at = now;
            } else if peer.heard_at + PING_PERIOD + MAX_ROUND_TRIP < now {
                // Nobody waits for a seat that is gone.
                *peer = Peer::default();
            }
        }
        (self.ping_at <= now).then(|| {
            self.ping_at = now + PING_PERIOD;
            micros(stamp)
        })
    }

    pub fn echo(&self, stamp: u64) -> Echo {
        Echo { stamp, sync: micros(self.syncs.get()), exchange: micros(self.exchange()) }
    }

    pub fn hear(&mut self, seat: usize, echo: Echo) {
        let [stamp, sync, exchange] =
            [echo.stamp, echo.sync, echo.exchange].map(Duration::from_micros);
        let peer = &mut self.peers[seat];
        (peer.echoed, peer.sync, peer.exchange) = (Some(stamp), sync, exchange);
    }

    /// The slowest in which this seat takes part.
    fn exchange(&self) -> Duration {
        let each = self.peers.iter().map(|it| it.round_trips.get() + it.sync.max(self.syncs.get()));
        each.max().unwrap_or_default()
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}
