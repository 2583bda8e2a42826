//! Sorts what reaches the first lane into parcels for the others.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tessa_clock::Mono;

use super::assignment::{Assignment, Tally};
use super::parcel::{Feed, News, Parcel, Standing, Train};
use super::{FIRST, LaneId};
use crate::engine::Envelope;
use crate::{Engine, Kind};

/// The most bytes that wait for one lane: what it reads in about 150 ms, by when their senders' timers have
/// run out. Past it, packets are dropped, as by a full socket.
const MAX_UNREAD: usize = 32 << 20;

pub(in crate::driver) struct Relay {
    pub(super) assignment: Arc<Assignment>,
    /// Lane N's is at N - 1.
    outlets: Vec<Outlet>,
    /// Kept only while the first lane is strained.
    pub(super) tally: Option<Tally>,
    /// It has passed on handshakes that wait for the host to catch up.
    pub(super) has_held: bool,
}

struct Outlet {
    feed: Arc<Feed>,
    parcel: Parcel,
    /// The lane waits for a parcel that follows all that had come by then.
    owed: Option<Mono>,
    admits_handshakes: bool,
}

impl Outlet {
    #[inline]
    fn add(&mut self, train: Train, packet: &[u8]) {
        if self.feed.unread.load(Relaxed) + self.parcel.bytes.len() < MAX_UNREAD {
            self.parcel.add(train, packet);
        }
    }
}

impl Drop for Outlet {
    fn drop(&mut self) {
        self.feed.parcels.post(Parcel { news: vec![News::End], ..Parcel::default() });
    }
}

impl Relay {
    pub fn new(assignment: Assignment) -> Relay {
        Relay { assignment: assignment.into(), outlets: Vec::new(), tally: None, has_held: false }
    }

    /// How many lanes there are, with the first.
    pub(super) fn lanes(&self) -> usize {
        1 + self.outlets.len()
    }

    pub(super) fn add_lane(&mut self, feed: Arc<Feed>, news: Vec<News>) {
        let parcel = Parcel { news, ..Parcel::default() };
        self.outlets.push(Outlet { feed, parcel, owed: Some(Mono(0)), admits_handshakes: true });
    }

    /// Whether packets need [sorting](Self::sort).
    #[inline]
    pub fn is_on(&self) -> bool {
        !self.outlets.is_empty() || self.tally.is_some()
    }

    /// Packs those `packets` that are for other lanes, and returns those for the first one's `engine`.
    pub fn sort<'a>(
        &mut self,
        engine: &Engine,
        (via, came): (SocketAddr, Mono),
        mut packets: Vec<&'a [u8]>,
    ) -> Vec<&'a [u8]> {
        let train = Train { via, came, is_for_all: false, packets: 0 };
        packets.retain(|packet| self.pack(engine, train, packet).unwrap_or(true));
        packets
    }

    /// Returns whether the first lane needs the packet, or `None` if it cannot be read.
    #[inline]
    fn pack(&mut self, engine: &Engine, train: Train, packet: &[u8]) -> Option<bool> {
        let envelope = Envelope::of(packet)?;
        let Envelope::Peer(member, prefix, _) = envelope else {
            let is_own = engine.owns(&envelope) || self.outlets.is_empty();
            let others = self.outlets.iter_mut().filter(|_| !is_own);
            others.for_each(|it| it.add(Train { is_for_all: true, ..train }, packet));
            return Some(is_own);
        };
        if let Some(tally) = &mut self.tally {
            self.assignment.count(member, tally);
        }
        let lane = self.assignment.lane_of(member);
        // A peer sends one renewal for all its sessions, and only the directory can answer an inquiry.
        let is_for_both = matches!(prefix.kind, Kind::Renewal | Kind::ReturningRenewal);
        if lane == FIRST || prefix.kind == Kind::Inquiry || !is_for_both && engine.owns(&envelope) {
            return Some(true);
        }
        self.has_held |= matches!(prefix.kind, Kind::Hello | Kind::Welcome);
        self.outlets[lane - 1].add(train, packet);
        Some(is_for_both)
    }

    pub fn tell(&mut self, lane: LaneId, news: News) {
        self.outlets[lane - 1].parcel.news.push(news);
    }

    pub fn tell_all(&mut self, news: News) {
        self.outlets.iter_mut().for_each(|it| it.parcel.news.push(news.clone()));
    }

    /// Notes that a lane waits for a parcel that follows all that had come `by` then.
    pub(super) fn owe(&mut self, lane: LaneId, by: Mono) {
        self.outlets[lane - 1].owed = Some(by);
    }

    /// Whether any does, or has news waiting. The first lane must not sleep on that.
    pub fn has_news(&self) -> bool {
        self.outlets.iter().any(|it| it.owed.is_some() || !it.parcel.news.is_empty())
    }

    /// Sends off the parcels that have something to say.
    pub(super) fn dispatch(&mut self, standing: Standing) {
        self.has_held &= !standing.admits_handshakes;
        for Outlet { feed, parcel, owed, admits_handshakes } in &mut self.outlets {
            let is_owed = owed.take_if(|by| *by <= standing.advanced).is_some();
            let has_turned = *admits_handshakes != standing.admits_handshakes;
            if is_owed || has_turned || !parcel.news.is_empty() || !parcel.trains.is_empty() {
                *admits_handshakes = standing.admits_handshakes;
                feed.unread.fetch_add(parcel.bytes.len(), Relaxed);
                feed.parcels.post(parcel.seal(standing));
            }
        }
    }
}
