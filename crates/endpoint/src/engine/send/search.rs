//! Finds a way when several things have failed.
//!
//! The copies of a first resend avoid any one failure. If they are lost too, further guesses would
//! take a round trip each, and an idle link sends no notice for over a second. So the session probes
//! all its paths at once, and what waits goes again on the first that answers.

use tessa_clock::Mono;

use super::session::Session;
use super::transmit::{Cargo, Piece};
use super::{Sender, Shared};
use crate::paths::RouteKey;

impl Session {
    /// A piece that first left at `since` has been lost again, in a packet of `size` bytes.
    pub fn start_search(&mut self, since: Mono, size: u16, cx: &mut Shared) {
        let is_slow = cx.patience.is_sluggish()
            || cx.throttle.is_stressed(cx.now.mono)
            || !self.lag(cx.now.mono).is_zero();
        let is_slow = is_slow && !self.is_bystander(cx);
        let is_chance = cx.paths.noise.is_high() && self.reached >= since;
        if self.search.is_none() && self.is_open() && !is_slow && !is_chance {
            self.search = Some(size);
            let is_first = cx.paths.start_search(self.route, since, cx.now.mono);
            self.probe_paths(is_first, cx);
        }
    }

    /// During a search, probes `all` paths, or those that have never been used.
    pub fn probe_paths(&mut self, all: bool, cx: &mut Shared) {
        let Some(size) = self.search else {
            return;
        };
        for place in cx.paths.unsearched(self.chooser(), all, cx.now) {
            if !cx.searches.take(cx.now.mono) {
                return;
            }
            cx.out.stats.probes += 1;
            let lane = cx.paths.lane(self.route, place);
            self.transmit(Piece::new(Cargo::Probe(size)), lane, false, cx);
        }
    }
}

impl Sender {
    /// A search has been answered. Sends again what is in flight on the route's silent lanes.
    pub(super) fn end_search(&mut self, route: RouteKey) {
        let cx = &mut self.cx;
        let Some(since) = cx.paths.end_search(route, cx.now.mono) else { return };
        for key in cx.paths.routes[route].sessions.clone() {
            let session = &mut self.sessions[key];
            for number in session.sent.floor()..session.sent.next_number() {
                let lane = session.sent.get(number).and_then(|it| cx.paths.lanes.get(it.lane));
                if lane.is_some_and(|lane| !lane.worked_since(since)) {
                    session.send_again(number, cx);
                }
            }
            session.favourite = None;
            cx.to_pump.push(key);
        }
    }
}
