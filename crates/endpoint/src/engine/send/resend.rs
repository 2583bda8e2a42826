//! How hard a session tries to get a lost piece through.
//!
//! A piece goes out on one lane at first. If it is lost, it goes again on a few that share no part.
//! If they fail too, a [search](super::search) begins. If that fails, the peer or the whole
//! network is the likelier cause, more packets would harm it, and the session backs off.

use std::time::Duration;

use smallvec::{SmallVec, smallvec};
use tessa_clock::Mono;

use super::Shared;
use super::session::Session;
use super::transmit::{Cargo, Piece};
use crate::paths::{Detour, LaneKey, Tried};

/// The resends that come with spare copies.
const COVERED_ROUNDS: u8 = 3;
/// The most copies of a resend, and of one whose loss a failed part explains.
const COPIES: usize = 4;
const RESCUE_COPIES: usize = 3;
/// The least patience for a resend, whose lane may never have been measured, and for one that
/// comes with no spare copies.
const RESEND_PATIENCE: Duration = Duration::from_millis(60);
const LATE_PATIENCE: Duration = Duration::from_millis(200);
/// A piece this old has time for only one more try within its second, which must not be a thrifty one.
const URGENT: Duration = Duration::from_millis(350);
/// After a silence this long, the directory is asked for more paths, and again this often.
const ASK_FOR_MORE: Duration = Duration::from_millis(700);
/// The patience when nothing is gained by hurrying.
const LEISURE: Duration = Duration::from_millis(500);

impl Session {
    /// The lanes for the next copies of a piece, the leading one first.
    pub fn lanes_for(
        &mut self,
        piece: Piece,
        best: LaneKey,
        cx: &mut Shared,
    ) -> SmallVec<[LaneKey; 4]> {
        let now = cx.now.mono;
        if piece.round == 0 {
            return smallvec![best];
        }
        let is_silent = now - piece.since.max(self.heard) >= ASK_FOR_MORE;
        let has_failed_twice = piece.round > 1 && self.heard < piece.since;
        let has_searched = piece.round > 2 && self.search.is_some();
        let is_lost = is_silent
            || has_searched
            || cx.paths.is_cut(best)
            || has_failed_twice && self.is_stranded(cx);
        if is_lost && !self.is_at_leisure() {
            self.ask_for_more(cx);
        }
        // Where losses are common, the lane is probably as good as any.
        let has_time = piece.round == 1 && now - piece.since < URGENT;
        if has_time && cx.paths.noise.is_restless() {
            return smallvec![best];
        }
        let spread = if piece.is_rescued || piece.round > 1 { RESCUE_COPIES } else { 1 };
        let copies = self.copies(piece, cx);
        let need = Detour { tried: piece.tried, copies, spread, is_wary: has_time };
        let mut lanes = cx.paths.detour(self.chooser(), need, cx.now);
        let affordable = (1..lanes.len()).take_while(|_| cx.resends.take_spare(now)).count();
        lanes.truncate(1 + affordable);
        lanes
    }

    /// How many copies a resend is worth.
    fn copies(&self, piece: Piece, cx: &Shared) -> usize {
        let now = cx.now.mono;
        // A session whose window is full is better served by the doubts that its losses raise.
        let is_bulk = self.next_unsent < self.messages.next_number() && self.is_open();
        match piece.round {
            _ if self.is_at_leisure() => 1,
            ..=COVERED_ROUNDS if self.is_bystander(cx) && now - piece.since >= URGENT => COPIES,
            _ if piece.is_rescued && !is_bulk && !cx.throttle.is_stressed(now) => RESCUE_COPIES,
            // A silent peer gets one piece at a time, so that one had better search.
            _ if self.is_silent => RESCUE_COPIES,
            COVERED_ROUNDS if self.heard < piece.since => COPIES,
            _ if !self.lag(now).is_zero() || cx.patience.is_congested() => 1,
            1 if is_bulk || cx.throttle.is_stressed(now) => 1,
            1 if cx.is_slow() && now - piece.since < URGENT => 1,
            ..=COVERED_ROUNDS => COPIES,
            _ => 1,
        }
    }

    /// Whether the host seems slow only because of a few other routes, such as those behind a link that delays.
    pub fn is_bystander(&self, cx: &Shared) -> bool {
        let lane = self.favourite.and_then(|it| cx.paths.lanes.get(it.key));
        lane.is_some_and(|lane| cx.paths.is_bystander(lane, cx.now.mono))
    }

    /// Whether it is being opened ahead of need.
    fn is_at_leisure(&self) -> bool {
        !self.is_open() && self.messages.span() == 0
    }

    /// The least that a piece's receipt is waited for, beyond its lane's round trip.
    pub fn least_patience(&self, piece: Piece, now: Mono) -> Duration {
        let patience = match piece.round {
            _ if self.is_at_leisure() => LEISURE,
            0 => Duration::ZERO,
            1..=COVERED_ROUNDS => RESEND_PATIENCE,
            _ if self.heard > piece.since => LATE_PATIENCE,
            _ => LEISURE,
        };
        patience.max(self.lag(now) * 3 / 2)
    }

    /// The lanes that a piece has `tried` are slow. Moving to others blindly would add to the load if
    /// they are slow too, so a few probes go first.
    pub fn scout(&mut self, tried: Tried, cx: &mut Shared) {
        if cx.scouts.take(cx.now.mono) {
            let copies = RESCUE_COPIES;
            let need = Detour { tried, copies, spread: copies, is_wary: false };
            for lane in cx.paths.detour(self.chooser(), need, cx.now) {
                cx.out.stats.probes += 1;
                self.transmit(Piece::new(Cargo::Probe(0)), lane, false, cx);
            }
        }
    }

    /// No path works, so the directory should look for others. A whole network that is slow looks
    /// the same, and lookups would make it slower: they have a small budget.
    pub fn ask_for_more(&mut self, cx: &mut Shared) {
        let now = cx.now.mono;
        cx.paths.ask_around(self.route, now);
        if cx.paths.may_ask_for_more(self.route, now) {
            let is_stranded = self.is_stranded(cx) && cx.wide_lookups.take(now);
            if is_stranded || !cx.is_slow() && cx.lookups.take(now) {
                cx.paths.ask_for_more(self.route, now);
            }
        }
        self.wake_by(now + ASK_FOR_MORE, cx);
    }

    /// Whether the paths are the likelier cause of silence, and not the peer or a slow network: most
    /// are known to be cut.
    fn is_stranded(&self, cx: &Shared) -> bool {
        !cx.patience.is_congested()
            && !cx.throttle.is_stressed(cx.now.mono)
            && cx.paths.is_mostly_cut(self.route)
    }
}
