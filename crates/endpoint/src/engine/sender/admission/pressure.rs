//! What holds one peer back, for all parts to read.

use std::time::Duration;

use tessa_clock::Mono;

use super::congestion::{Hold, Places, Queues};
use super::{Admission, HostAdmission, Lag, Stall};
use crate::engine::sender::paths::{PathKey, Paths};
use crate::engine::sender::recovery::Sent;
use crate::engine::sender::tuning::{MOST_FOR_ALL, RETRY, STRAINED};

/// A peer's admission and its host's, lent to be read.
#[derive(Clone, Copy)]
pub struct Pressure<'a> {
    pub(super) own: &'a Admission,
    pub(super) host: &'a HostAdmission,
}

impl Pressure<'_> {
    /// Whether no report and no guess can concern the peer.
    #[inline]
    pub(super) fn is_calm(self) -> bool {
        !self.host.congestion.has_reports() && !self.own.symptoms.are_shown()
    }

    /// The queues that concern the peer's packets on `path`.
    pub(super) fn queues<'p>(self, path: PathKey, paths: Paths<'p>) -> Queues<'p> {
        let (state, mut queues) = (paths.state(path), Queues::default());
        if let Some(place) = state.place.filter(|_| self.host.congestion.has_reports()) {
            queues.reported = Places { parts: paths.route().queues(place), path: Some(path) };
        }
        if self.own.symptoms.are_shown() {
            queues.guessed = Places::guessed(&state.links, Some(path));
        }
        queues
    }

    /// Whether any of the host's paths may have a limit.
    #[inline]
    pub fn has_limits(self) -> bool {
        self.host.congestion.has_limits()
    }

    /// What the limits on a path mean for a new message.
    #[inline]
    pub(super) fn hold(self, path: PathKey, paths: Paths) -> Hold {
        match self.has_limits() {
            true => self.host.congestion.hold(self.queues(path, paths)),
            false => Hold::NONE,
        }
    }

    /// Whether the peer has met a queue itself, and `path` has a limit.
    #[inline]
    pub fn has_limited_queue(self, path: PathKey, paths: Paths) -> bool {
        self.own.symptoms.are_shown() && self.hold(path, paths).is_limited()
    }

    /// When a trial may go on whose probe of this `size` has just taken `path`.
    pub fn next_probe_at(self, path: PathKey, size: u16, paths: Paths) -> Mono {
        self.hold(path, paths).after_probe(size, paths.now)
    }

    /// What its limits add to the cost of a candidate. One that has a token costs nothing, so only what a path
    /// cannot carry goes elsewhere: to any path that has room, and is slower by less than a loss would cost.
    pub fn toll(self, place: usize, paths: Paths) -> Duration {
        if !self.has_limits() {
            return Duration::ZERO;
        }
        let (route, congestion) = (paths.route(), &self.host.congestion);
        let path = congestion.knows_paths().then(|| paths.find(place)).flatten();
        let guessed = match self.own.symptoms.are_shown() {
            true => Places::guessed(route.links(place), path),
            false => Places::default(),
        };
        let reported = Places { parts: route.queues(place), path };
        let hold = congestion.hold(Queues { reported, guessed });
        if hold.lets_go(paths.now < congestion.bulk_until, paths.now) {
            return Duration::ZERO;
        }
        hold.until - paths.now + RETRY
    }

    /// Whether a packet met a queue that was reported to be too long.
    pub fn met_a_queue(self, sent: &Sent, paths: Paths) -> bool {
        self.host.congestion.was_full(self.queues(sent.path, paths), sent.at)
    }

    /// What a queue that nobody reports may add on a path. Until that has a limit it may be a link that
    /// delays, so only what no other path escapes counts. Nor does it ever add more than reports can, while one does.
    pub fn guessed_wait(self, path: PathKey, paths: Paths) -> Duration {
        let (route, congestion) = (paths.route(), &self.host.congestion);
        let wait = congestion.expected(self.queues(path, paths).guessed);
        let is_limited = || self.hold(path, paths).is_limited();
        let least = if wait.is_zero() || !is_limited() { Duration::ZERO } else { MOST_FOR_ALL };
        if wait <= least {
            return wait;
        }
        let all = (0..route.candidates.len()).map(|place| route.links(place));
        let open = all.filter(|links| !paths.links().is_any_reported(links));
        open.map(|links| congestion.expected(Places::guessed(links, Some(path))))
            .fold(wait, Duration::min)
            .max(least)
    }

    /// For how long the packets at hand have lain in the host's own socket.
    pub fn unread(self) -> Duration {
        self.host.unread
    }

    /// How long packets lie in the peer's socket and the host's own, if that is too long.
    #[inline]
    pub(super) fn strain(self, paths: Paths) -> Option<Duration> {
        let of = |lag: &Lag, stall: Stall| lag.latest(paths.now).max(stall.strain(paths.now));
        let wait = of(&self.own.lag, self.own.stall) + of(&self.host.lag, self.host.stall);
        (wait > STRAINED).then_some(wait)
    }

    /// How much later an ack may come because either host is behind, unless that was a single stall.
    #[inline]
    pub fn lasting_strain(self, paths: Paths) -> Duration {
        // The receivers of a crowded host may share its machine, and a sparse one says so late.
        let least = if self.host.queue.is_crowded(paths.now) { RETRY } else { Duration::ZERO };
        (2 * self.lasting_lag(paths.now).saturating_sub(STRAINED)).max(least)
    }

    #[inline]
    fn lasting_lag(self, now: Mono) -> Duration {
        self.own.lag.lasting(now) + self.host.lag.lasting(now)
    }

    /// Whether either host keeps being short of its processor. It then also holds packets where it cannot
    /// measure that, so their delay and loss say nothing of links.
    pub(super) fn is_starved(self, now: Mono) -> bool {
        self.lasting_lag(now) > STRAINED || self.host.credit.binds(now)
    }

    /// Whether any peer has had a slow ack in the last second.
    pub fn sees_queues(self, now: Mono) -> bool {
        self.host.delays.has_any(now)
    }

    /// Whether acks have lately shown a queue on a candidate.
    pub fn has_delay(self, place: usize, paths: Paths) -> bool {
        self.host.delays.is_on(paths.route().parts(place), paths.now)
    }

    /// Whether the peer's own acks have lately been slow, or have lain in its socket.
    pub fn has_slow_acks(self, now: Mono) -> bool {
        now < self.own.slow_until
    }

    /// Whether its packets have lately met a queue: on their way, or in either host's socket.
    pub fn has_met_queue(self, now: Mono) -> bool {
        self.has_slow_acks(now) || now < self.own.queued_until || self.is_host_behind(now)
    }

    /// Whether the host has just stalled, or stays behind with its own work.
    pub fn is_host_behind(self, now: Mono) -> bool {
        self.host.stall.counts(now) || self.host.credit.binds(now)
    }

    /// Whether too many of the host's alarms have lately proved false.
    pub fn is_wasteful(self) -> bool {
        self.host.waste.is_excessive()
    }

    /// Whether they have, and the peer's acks are slow. Its next silence is then likely to
    /// be a queue too.
    pub fn is_swamped(self, now: Mono) -> bool {
        self.has_slow_acks(now) && self.is_wasteful()
    }

    /// Whether a router's word that a link of `path` is down should have all that is under way there go again. A
    /// stall or a queue brings such notices too.
    pub fn heeds_notice(self, path: PathKey, paths: Paths) -> bool {
        !self.is_wasteful() && self.host.delays.on(&paths[path].parts, paths.now) < STRAINED
    }

    /// Whether copies and probes would only take room from messages.
    pub fn is_overloaded(self, paths: Paths) -> bool {
        self.is_held_back(paths) || self.is_swamped(paths.now)
    }

    /// Whether a queue holds the peer back.
    pub fn is_held_back(self, paths: Paths) -> bool {
        self.strain(paths).is_some()
            || self.host.queue.is_crowded(paths.now)
            || self.is_limited(paths)
    }

    /// Whether its current path has a limit.
    pub fn is_limited(self, paths: Paths) -> bool {
        paths.current().is_some_and(|path| self.hold(path, paths).is_limited())
    }
}
