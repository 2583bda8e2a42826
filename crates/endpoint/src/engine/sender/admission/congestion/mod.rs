//! One limit for each link and router that has a queue, shared by all flows.
//!
//! | The queue | Is known by | And its limit binds |
//! | --- | --- | --- |
//! | Of a link or a router | A signed notice, in [`reported`] | Every path over it |
//! | The same | A notice that only came back along a path | That path |
//! | Of anything that does not report | A [`guess`] for each link | The peers that have lost or delayed a packet themselves |
//!
//! So nobody can hold back a flow that avoids them. Where there is no queue there is no record, and a packet
//! costs a few comparisons.

mod gaps;
mod guess;
mod limit;
mod records;
mod reported;
#[cfg(test)]
mod tests;

use std::time::Duration;

use tessa_clock::Mono;
use tessa_wire::notice::Load;

use self::guess::Guess;
pub use self::guess::Sample;
pub use self::limit::{Bucket, seconds};
use self::records::Records;
pub use self::reported::QueueReport;
use self::reported::ReportedQueue;
use super::backlog::Piece;
use crate::engine::sender::paths::{PartId, PathKey};
use crate::engine::sender::tuning::{GROWS_IN, PACKET, PROMISE, ROUND, SAMPLE, TOLERATED};

/// The limits of one host. It has two records at most for each part and each path of the host.
#[derive(Default)]
pub(super) struct Congestion {
    reported: Records<ReportedQueue>,
    guesses: Records<Guess>,
    /// One of those may have a limit.
    has_limits: bool,
    /// How much longer than usual the host lets work gather.
    pub batching: Duration,
    /// Until then the host counts as a sender of bulk.
    pub bulk_until: Mono,
    aged_at: Mono,
}

/// Where a queue may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Place {
    Part(PartId),
    Path(PathKey),
}

/// Some of the places that a packet passes.
#[derive(Clone, Copy, Default)]
pub(super) struct Places<'a> {
    pub parts: &'a [PartId],
    pub path: Option<PathKey>,
}

impl Places<'_> {
    /// Where a queue is guessed to be, on a `path` with these `links`. The first of them is its router, whose queue
    /// shows on each of its links, and on which no link's should fall. A path within the network has none.
    pub fn guessed(links: &[PartId], path: Option<PathKey>) -> Places<'_> {
        Places {
            parts: links.get(1..).unwrap_or_default(),
            path: path.filter(|_| links.is_empty()),
        }
    }

    fn iter(self) -> impl Iterator<Item = Place> {
        self.parts.iter().map(|&id| Place::Part(id)).chain(self.path.map(Place::Path))
    }
}

/// The places whose reports concern a packet, and those whose guesses do.
#[derive(Clone, Copy, Default)]
pub(super) struct Queues<'a> {
    pub reported: Places<'a>,
    pub guessed: Places<'a>,
}

/// Whether a peer has lately lost or delayed a packet itself, so that guesses concern it. It counts
/// the timely acks that are still needed to end that.
#[derive(Clone, Copy, Default)]
pub(super) struct Symptoms(u8);

impl Symptoms {
    pub const BEGUN: Symptoms = Symptoms(SAMPLE as u8);

    pub fn are_shown(self) -> bool {
        self.0 > 0
    }
}

/// What the limits on a way mean for a new message.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Hold {
    pub until: Mono,
    /// How many of them come from reports.
    pub reported: u8,
    /// The lowest, in bytes a second.
    pub rate: f32,
    /// None of them holds payments.
    pub is_for_bulk: bool,
}

impl Hold {
    pub const NONE: Hold = Hold { until: Mono(0), reported: 0, rate: f32::MAX, is_for_bulk: true };

    /// The bytes of one peer's turn: a few packets, which one receipt can ack, if the limit soon makes up for them.
    pub fn turn(&self) -> usize {
        (self.rate * self.burst().as_secs_f32()).min(4.0 * PACKET) as usize
    }

    /// How much of the limit's time may leave at once. More would itself be reported as a queue.
    fn burst(&self) -> Duration {
        if self.reported > 0 { Load::TARGET } else { ROUND / 2 }
    }

    /// When a `piece` may leave that goes out of turn, ahead of all that is new. Resends alone can keep a queue
    /// full, so they wait too. A first loss under a guess does not, since that may be no queue's.
    pub fn out_of_turn(&self, piece: &Piece) -> Mono {
        let (losses, lead) = match self.reported {
            0 => (2, SAMPLE / 2.0 * PACKET),
            _ => (1, self.turn() as f32 + PACKET),
        };
        let waits = !self.is_for_bulk && (piece.losses >= losses || piece.is_new());
        if waits { self.until - seconds(lead / self.rate).min(GROWS_IN.0) } else { Mono(0) }
    }

    /// When a trial may go on whose probe of this `size` has left `now`. Its probes take a quarter of a
    /// reported limit at most. At their own pace they would keep a thin line full, however low its limit fell.
    pub fn after_probe(&self, size: u16, now: Mono) -> Mono {
        let due = self.until.max(now + seconds(4.0 * f32::from(size) / self.rate));
        if self.reported > 0 { due.min(now + PROMISE) } else { now }
    }

    /// Whether something new may leave `now`.
    #[inline]
    pub fn lets_go(&self, is_bulk: bool, now: Mono) -> bool {
        self.until <= now || self.is_for_bulk && !is_bulk
    }

    pub fn is_limited(&self) -> bool {
        self.rate < f32::MAX
    }
}

impl Congestion {
    #[inline]
    pub fn has_reports(&self) -> bool {
        !self.reported.is_empty()
    }

    #[inline]
    pub fn has_limits(&self) -> bool {
        self.has_limits
    }

    /// Whether any record is for a whole path.
    #[inline]
    pub fn knows_paths(&self) -> bool {
        self.reported.has_paths() || self.guesses.has_paths()
    }

    /// Whether a report could change anything.
    pub fn is_news(&self, place: Place, report: QueueReport, now: Mono) -> bool {
        self.reported.get(place).map_or(report.is_full(), |it| it.is_news(report, now))
    }

    /// Takes a report that has been checked.
    pub fn hear(&mut self, place: Place, report: QueueReport, now: Mono) {
        if self.is_news(place, report, now) {
            let reported =
                self.reported.get_or_insert_with(place, || ReportedQueue::new(report, now));
            reported.hear(report, now);
            self.has_limits |= reported.limit.is_some();
        }
    }

    pub fn hold(&self, queues: Queues) -> Hold {
        let reported =
            self.reported.at(queues.reported).filter_map(|it| Some((it.limit.as_ref()?, 1, true)));
        let guessed = self
            .guesses
            .at(queues.guessed)
            .filter_map(|it| Some((it.limit.as_ref()?, 0, it.is_severe)));
        reported.chain(guessed).fold(Hold::NONE, |hold, (limit, reported, is_severe)| Hold {
            is_for_bulk: hold.is_for_bulk && !is_severe,
            until: hold.until.max(limit.ready_at()),
            reported: hold.reported + reported,
            rate: hold.rate.min(limit.rate),
        })
    }

    /// Whether a queue on this way was reported when a packet was `sent`.
    pub fn was_full(&self, queues: Queues, sent: Mono) -> bool {
        self.reported.at(queues.reported).any(|it| it.was_full(sent))
    }

    /// The longest queue of those at `places` that a guess limits.
    pub fn guessed_wait(&self, places: Places) -> Option<Duration> {
        let guesses = self.guesses.at(places);
        guesses.filter(|it| it.limit.is_some()).map(Guess::wait).max()
    }

    /// The longest delay that a packet is guessed to meet at one of `places`.
    pub fn expected(&self, places: Places) -> Duration {
        self.guesses.at(places).map(Guess::expected).max().unwrap_or_default()
    }

    /// Takes tokens for a packet, whether or not there are any.
    pub fn on_sent(&mut self, queues: Queues, bytes: f32, now: Mono) {
        for place in queues.reported.iter() {
            if let Some(reported) = self.reported.get_mut(place) {
                reported.pay(bytes, self.batching, now);
                self.has_limits |= reported.limit.is_some();
            }
        }
        for place in queues.guessed.iter() {
            let limit = self.guesses.get_mut(place).and_then(|it| it.limit.as_mut());
            limit.into_iter().for_each(|it| it.pay(bytes, self.batching, now));
        }
    }

    /// Takes so many losses, the last of which left at `sent`.
    pub fn on_lost(&mut self, places: Places, (count, sent): (u8, Mono), now: Mono) {
        for place in places.iter() {
            self.guesses.get_or_insert_with(place, || Guess::new(now)).on_lost(count, sent);
        }
    }

    /// Takes an ack, and returns what is left of its peer's `symptoms`.
    pub fn on_ack(
        &mut self,
        queues: Queues,
        sample: Sample,
        symptoms: Symptoms,
        now: Mono,
    ) -> Symptoms {
        for place in queues.reported.iter() {
            self.reported
                .get_mut(place)
                .into_iter()
                .for_each(|it| it.on_ack(sample.sent, sample.bytes, now));
        }
        let seen = self.guesses.at(queues.guessed).filter_map(|it| it.seen(now));
        let widest = seen.max_by(|a, b| a.rate.total_cmp(&b.rate)).unwrap_or_default();
        let mut is_clear = sample.queued <= TOLERATED;
        for place in queues.guessed.iter() {
            let guess = self.guesses.get_or_insert_with(place, || Guess::new(now));
            guess.on_ack(sample, widest, now);
            self.has_limits |= guess.limit.is_some();
            is_clear &= guess.is_clear(sample.sent);
        }
        Symptoms(symptoms.0.saturating_sub(is_clear.into()))
    }

    /// Takes the ack of a peer with no symptoms, which was `queued` so briefly on these `links`. A longer delay
    /// that others meet must then be elsewhere.
    pub fn on_bystander(&mut self, links: &[PartId], queued: Duration) {
        for place in Places::guessed(links, None).iter() {
            self.guesses.get_mut(place).into_iter().for_each(|it| it.bound_delay(queued));
        }
    }

    /// Lets limits end.
    #[inline]
    pub fn age(&mut self, now: Mono) {
        if now - self.aged_at >= ROUND {
            self.aged_at = now;
            self.reported.drop_where(|it| it.has_ended(now));
            self.guesses.drop_where(|it| it.age(now));
            self.has_limits = self.reported.values().any(|it| it.limit.is_some())
                || self.guesses.values().any(|it| it.limit.is_some());
        }
    }
}
