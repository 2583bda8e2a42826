//! Tells [`congestion`](super::congestion) of a peer's packets, and asks it about the peer's paths.

use std::time::Duration;

use smallvec::SmallVec;

use super::congestion::{Congestion, Hold, Places, Sample, Trouble, Way};
use super::flight::{Cargo, Sent};
use super::links::PartId;
use super::peer::Peer;
use super::route::{PathKey, PathState, Routes};
use super::tuning::{MOST_FOR_ROUTERS, NOISE, RETRY, ROUND, SIGNS, STRAINED, TOLERATED};
use super::{Context, PROMISE};

impl Context {
    /// Whether any path may have a toll.
    #[inline]
    pub(super) fn has_tolls(&self) -> bool {
        self.congestion.has_limits()
    }
}

/// Where a queue is guessed to be, on a `path` with these `links`. The first of them is its router, whose queue
/// shows on each of its links, and on which no link's should fall. A path within the network has none.
fn guessed(links: &[PartId], path: Option<PathKey>) -> Places<'_> {
    Places { parts: links.get(1..).unwrap_or_default(), path: path.filter(|_| links.is_empty()) }
}

impl Peer {
    /// Whether no record can concern it.
    #[inline]
    fn is_calm(&self, cx: &Context) -> bool {
        !cx.congestion.has_reports() && !self.trouble.is_on()
    }

    fn way<'a>(
        &self,
        key: PathKey,
        state: &'a PathState,
        routes: &'a Routes,
        known: &Congestion,
    ) -> Way<'a> {
        let mut way = Way::default();
        if let Some(place) = state.place.filter(|_| known.has_reports()) {
            way.reported = Places { parts: routes.all[self.route].queues(place), path: Some(key) };
        }
        if self.trouble.is_on() {
            way.guessed = guessed(&state.links, Some(key));
        }
        way
    }

    fn way_of<'a>(&self, path: PathKey, cx: &'a Context) -> Way<'a> {
        self.way(path, &cx.paths[path], &cx.routes, &cx.congestion)
    }

    /// What the limits on a path mean for a new message.
    #[inline]
    pub fn hold(&self, path: PathKey, cx: &Context) -> Hold {
        if cx.has_tolls() { cx.congestion.hold(self.way_of(path, cx)) } else { Hold::NONE }
    }

    /// What its limits add to the cost of a candidate. One that has a token costs nothing, so only what a path
    /// cannot carry goes elsewhere: to any path that has room, and is slower by less than a loss would cost.
    pub fn toll(&self, place: usize, cx: &Context) -> Duration {
        let route = &cx.routes.all[self.route];
        let path = self.known().iter().copied().find(|&key| cx.paths[key].place == Some(place));
        let guessed = if self.trouble.is_on() {
            guessed(route.links(place), path)
        } else {
            Places::default()
        };
        let hold = cx
            .congestion
            .hold(Way { reported: Places { parts: route.queues(place), path }, guessed });
        if !hold.is_limited() {
            return Duration::ZERO;
        }
        // A guess falls on every link of a path, and only another path can tell them apart.
        let avoidable = guessed.parts.chunks(1).filter(|it| !route.unavoidable.contains(&it[0]));
        let queues =
            avoidable.filter_map(|parts| cx.congestion.guessed_wait(Places { parts, path: None }));
        let wait = Some(hold.until - cx.now.mono).filter(|it| !it.is_zero());
        queues.max().map_or(Duration::ZERO, |it| it + 2 * NOISE)
            + wait.map_or(Duration::ZERO, |it| it + RETRY)
    }

    /// Whether a packet met a queue that was said to be too long.
    pub fn met_a_queue(&self, sent: &Sent, cx: &Context) -> bool {
        cx.congestion.was_full(self.way_of(sent.path, cx), sent.at)
    }

    /// What the routers of a path have reported, of themselves and of their lines.
    pub fn routers_wait(&self, path: PathKey, cx: &Context) -> Duration {
        let state = &cx.paths[path];
        let queues = state.place.map(|it| cx.routes.all[self.route].queues(it));
        cx.waits.on(queues.unwrap_or_default(), cx.now.mono) + state.wait.at(cx.now.mono)
    }

    /// What a queue that nobody reports may add on a path. Until that has a limit it may be a link that
    /// delays, so only what no other path escapes counts.
    pub fn guessed_wait(&self, path: PathKey, cx: &Context) -> Duration {
        let (route, wait) =
            (&cx.routes.all[self.route], cx.congestion.expected(self.way_of(path, cx).guessed));
        if wait.is_zero() || self.hold(path, cx).is_limited() {
            return wait;
        }
        let all = (0..route.candidates.len()).map(|place| route.links(place));
        let open = all.filter(|links| !cx.links.is_any_reported(links));
        open.map(|links| cx.congestion.expected(guessed(links, Some(path))))
            .fold(wait, Duration::min)
    }

    /// How long packets lie in the peer's socket and the host's own, if that is too long.
    #[inline]
    pub fn strain(&self, cx: &Context) -> Option<Duration> {
        let wait = self.lag.latest(cx.now.mono) + cx.lag.latest(cx.now.mono) + self.deep_queue(cx);
        (wait > STRAINED).then_some(wait)
    }

    /// How much later an ack may come for that, unless it was a single stall.
    #[inline]
    pub fn lasting_strain(&self, cx: &Context) -> Duration {
        let wait = self.lag.lasting(cx.now.mono) + cx.lag.lasting(cx.now.mono);
        // The receivers of a crowded host may share its machine, and a sparse one says so late.
        let least = if cx.lobby.is_crowded(cx.now.mono) { RETRY } else { Duration::ZERO };
        (2 * wait.saturating_sub(STRAINED)).max(least) + self.deep_queue(cx)
    }

    /// Whether either host keeps being short of its processor. It then also holds packets where it cannot
    /// measure that, so their delay and loss say nothing of links.
    pub fn is_starved(&self, cx: &Context) -> bool {
        self.lag.lasting(cx.now.mono) + cx.lag.lasting(cx.now.mono) > STRAINED
            || cx.credit.binds(cx.now.mono)
    }

    /// A queue of over a second that no path avoids is as bad as a receiver that is so far behind.
    #[inline]
    fn deep_queue(&self, cx: &Context) -> Duration {
        if !self.trouble.is_on() || !cx.has_tolls() {
            return Duration::ZERO;
        }
        let unavoidable = Places { parts: &cx.routes.all[self.route].unavoidable, path: None };
        cx.congestion.guessed_wait(unavoidable).filter(|&it| it > PROMISE).unwrap_or_default()
    }

    /// Whether a queue holds it back. Copies and probes would only take room from messages.
    pub fn is_overloaded(&self, cx: &Context) -> bool {
        self.strain(cx).is_some()
            || cx.lobby.is_crowded(cx.now.mono)
            || self.current().is_some_and(|path| self.hold(path, cx).is_limited())
    }

    #[inline]
    pub fn count_sent(&mut self, sent: &Sent, cx: &mut Context) {
        self.pace.pay(sent.charge() as f32, cx.congestion.batching, sent.at);
        if matches!(sent.cargo, Cargo::Lead(piece) if piece.is_bulk()) {
            cx.congestion.bulk_until = sent.at + RETRY;
            cx.paths[sent.path].record.fill(sent.at, sent.size);
        }
        if !self.is_calm(cx) {
            let way = self.way(sent.path, &cx.paths[sent.path], &cx.routes, &cx.congestion);
            cx.congestion.on_sent(way, sent.size.into(), sent.at);
        }
    }

    /// A path that delivers nothing has failed and is not full. So a loss counts only with an ack to a later
    /// packet, and a run of them as a few.
    pub fn count_lost(&mut self, sent: &Sent, cx: &mut Context) {
        // If its message has been acknowledged since, only a receipt was lost.
        if matches!(sent.cargo, Cargo::Lead(it) if !cx.messages.contains_key(it.message)) {
            return;
        }
        self.trouble = Trouble::BEGUN;
        let state = &mut cx.paths[sent.path];
        if sent.at < state.resumed {
            return;
        }
        state.uncounted = ((state.uncounted.0 + 1).min(SIGNS), sent.at);
        if state.acked >= sent.at {
            self.count_losses(sent.path, cx);
        }
    }

    /// They count for the links that may be the one to lose them. Else a link that does would have a limit set
    /// on the sound ones beside it.
    fn count_losses(&self, path: PathKey, cx: &mut Context) {
        let lost @ (1.., _) = std::mem::take(&mut cx.paths[path].uncounted) else { return };
        let (all, guilt) =
            (guessed(&cx.paths[path].links, Some(path)), |id| cx.health.estimate.guilt(id));
        let most = all.parts.iter().copied().map(guilt).fold(0.0, f32::max);
        let blamed = SmallVec::<[_; 8]>::from_iter(
            all.parts.iter().copied().filter(|&id| 4.0 * guilt(id) >= most),
        );
        cx.congestion.on_lost(Places { parts: &blamed, ..all }, lost, cx.now.mono);
    }

    /// Takes the ack to a packet that the receiver has `held`, once its round trip has been sampled.
    #[inline]
    pub fn count_ack(&mut self, sent: &Sent, is_late: bool, held: Duration, cx: &mut Context) {
        let (state, now, bytes) = (&cx.paths[sent.path], cx.now.mono, f32::from(sent.size));
        self.pace.on_ack(bytes, now);
        let mut queued = (now - sent.at).saturating_sub(state.rtt.unqueued(&cx.rtt) + held);
        if queued <= TOLERATED && self.is_calm(cx) {
            return;
        }
        if self.flight.awaits_before(sent) {
            self.flight.due = self.flight.due.min(now + super::rtt::LEAST_MARGIN);
        }
        let reported = (2 * self.routers_wait(sent.path, cx)).min(MOST_FOR_ROUTERS);
        queued = queued.saturating_sub(reported + cx.waits.unread);
        if self.is_starved(cx) {
            queued = Duration::ZERO;
        } else if queued > TOLERATED {
            self.trouble = Trouble::BEGUN;
        }
        if self.trouble.is_on() || self.hold(sent.path, cx).is_limited() {
            self.pace.forget();
        }
        let is_capped =
            self.admission.is_capped && matches!(sent.cargo, Cargo::Lead(it) if it.is_large);
        let (usual, lengthened) = (cx.rtt.usual(state.rtt.nodes), state.rtt.lengthened());
        let has_bulk = now < cx.congestion.bulk_until;
        let sample = Sample {
            path: sent.path,
            sent: sent.at,
            bytes,
            queued,
            lengthened,
            usual,
            is_late,
            is_capped,
            has_bulk,
        };
        let state = &mut cx.paths[sent.path];
        if state.uncounted.0 >= SIGNS && sent.at - state.acked > ROUND {
            state.resumed = sent.at;
        }
        self.count_losses(sent.path, cx);
        let state = &cx.paths[sent.path];
        let way = self.way(sent.path, state, &cx.routes, &cx.congestion);
        self.trouble = cx.congestion.on_ack(way, sample, self.trouble, now);
        if queued > TOLERATED && cx.congestion.guessed_wait(way.guessed).is_none() {
            cx.paths[sent.path].rtt.lengthen();
        }
    }
}
